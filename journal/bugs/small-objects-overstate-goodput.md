# Small objects overstated goodput

**Found by** a model, in an independent check of 0.5.0.

**How it showed.** A web object of 1 kB counted as 2,896 B of goodput, and put two full packets on the link.

**Cause.** A packet's size followed from its flow alone, so a full packet of data stood for the handshake, and every object had at least two. Each acknowledged packet counted as 1,448 B.

**Fix.** A bit of a packet's word, which already travels between hosts, makes it 52 B. The handshake is such a packet, and confirms nothing. When an object ends, the unused part of its last packet is taken off the goodput, so it counts its own bytes. So does a video's segment.

**Cost.** One more packet for each connection, and a test of that bit for each packet that comes from another host.

**Test.** `test_an_object_counts_its_own_bytes_and_takes_a_syn_besides_its_packets` in `tests/system/test_users.py`.
