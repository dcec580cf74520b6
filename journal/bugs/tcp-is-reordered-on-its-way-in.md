# TCP is reordered on its way in

**Found by** a model, in a check of real packets at the edge.

**How it showed.** Four BBR senders made small writes over paths that dropped nothing. Their receivers got 14 to 50 segments out of order in 4 s. A plain veth does that about a third as often.

**Cause.** A frame that leaves `eth0` waits in the backlog of the core that sent it, and a connection sends from several cores.

**Fix.** None yet. These were weighed, and none was built. Steering the hub's end to one core keeps the order, but adds an interrupt and its jitter before the stamp, and needs root or Linux 6.3. Reading frames as they leave needs a ring in each endpoint's namespace.

**Test.** `tests/open_bugs/test_edge.py`.
