# Frames for an old hardware address are lost, and read `delivered`

**Found by** a model, in a check of real packets at the edge.

**How it showed.** An endpoint changed its hardware address 80 times while it received 5,000 datagrams a second. 40 never reached IP.

**Cause.** The transmitter looks for news of interfaces every 125 µs, and the news comes after the change. A veth takes a frame for another address without complaint.

**Fix.** None yet. These were weighed, and none was built. Reading the address before each send costs every packet a system call, and leaves a window of about 2 µs. Reading it afterwards too cannot tell on which side of the send it changed. A broadcast address makes TCP drop the packet. An ingress rule that marks every frame as the host's needs modules, and programs can remove it.

**Test.** `tests/open_bugs/test_edge.py`.
