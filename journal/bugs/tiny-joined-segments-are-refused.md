# Tiny segments that were joined held their endpoint up for 0.5 s

**Found by** a model, timing downloads.

**How it showed.** Once segments were joined on every tick, 3 of about 20 runs were `degraded`, and the two that were looked into had one packet that skein "had no room for". In the one that was traced, it was a byte of iperf3's control connection.
Before that it needed 16 overdue packets.

**Cause.** Linux 7.3 answers `ENOBUFS` to joined segments that have TCP options and only a few bytes of data: five were refused, and 14 taken. The edge took that for a full queue, offered the same run for 0.5 s, and then dropped its first packet.

**Fix.** If the kernel refuses a run, its first packet is sent alone at once. A least size would have fitted only this kernel.

**Test.** `EdgeTest.SegmentsThatTheKernelRefusesJoinedGoAlone`.
