# A NAT hid a lost packet, and a `tc` queue hid a SYN

**Found by** a model, which [left both as limits](../what-the-second-look-left.md). Each gave a wrong answer in a `valid` run.

## Behind `nat`

**How it showed.** An attached machine with a leased address called a server. The endpoint then got a route for that address by a next hop that nobody has. The server's next datagram reached nobody, and its row said `delivered`.
Three more cases did the same: a `blackhole` route, a machine with a prefix of its own, and one that had given its address up.

**Cause.** A packet for a NAT names the endpoint. The gate asked whom it was really for only while some member was down, or had lost its plain route, and it knew only the addresses that skein gives out.

**Fix.** A NAT hides a packet's receiver, so the gate always asks connection tracking, and judges the answer as it would a packet that named it. A connection's packets share an answer for 1 ms. That replaced the count of cables that had left, and the questions about cables' routes.

**Cost.** With 52,000 datagrams a second for a device behind `nat`, in turns on a busy guest, the summary's `task_load` was 0.060, 0.063 and 0.050 before, and 0.065, 0.067 and 0.053 after. All six runs were `valid`. An endpoint without `nat` pays nothing.

| weighed, and not built | why not |
|---|---|
| Ask for the routes to all 253 addresses whenever there is news | It misses another prefix, and an address that was given up |
| List the endpoint's routes, and ask only if a program has added one | It misses the address that was given up |

## A SYN in the endpoint's queue

**How it showed.** On an endpoint with several links, `tbf` held a SYN while a route's `advmss` changed, or `pfifo` dropped it. The run stayed `valid`, whichever options the connection had.

**Cause.** skein hears of a SYN when it leaves the endpoint, which is after any queue.

**Fix.** When a link's copy of a route gets new options, the run is also `degraded` if the endpoint has a handshake under way, and one of its queues holds packets or has ever dropped one.
Either test alone is simpler. But handshakes alone would spoil any study that changes `initcwnd` among short flows, and queues alone any that does so under a shaper.

## Left as it was

A machine behind `--tap` or `--interface` can still send a packet for the run by another way. skein has no process there. No row is wrong: the packet never comes to the run.

**Tests.** `test_what_a_nat_passes_to_nobody_is_lost_while_every_cable_is_up` in `tests/system/test_attach.py`, and `test_so_does_one_whose_syn_the_endpoints_own_queue_holds_back` in `test_own_routes.py`. Eight of their ten cases failed before, and the other two check that a queue alone spoils nothing.
