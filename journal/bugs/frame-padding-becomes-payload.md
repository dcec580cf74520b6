# A frame's padding counted as part of its packet

**Found by** a model, in an independent check of 0.5.0.

**How it showed.** A padded packet of 28 B was charged as 46 B. One that just fitted its path was cut into fragments, with the padding as payload.

**Cause.** The size came from the frame.

**Fix.** It comes from the IP header. A frame that is shorter than its header says is no IP packet, and is `no_route`.

**Test.** `test_what_follows_a_packet_in_its_frame_is_no_part_of_it` in `tests/system/test_rules_of_every_link.py`.
