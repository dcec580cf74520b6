# Catching a leaked or twice-freed packet

Moving a `Packet` copies its 16 bytes, so the compiler sees neither mistake. A leak showed only as a count, after a run had waited 20 s to drain,
and a second free could cancel it. AddressSanitizer sees neither, because buffers live in a pool.

| option | outcome |
|---|---|
| A destructor that asserts, and a move that empties its source | Not tried. Wheels live in `HugeArray`, which needs trivial destructors, and the plain hops move packets as vectors, so the checked build would run other code than the release |
| Stop if buffers are still out after draining | Not tried. It repeats the verdict's count, and misses every test that stops an engine with packets in flight |
| Call a packet leaked once it has not hopped for `longest_hop` | Not tried. That can be a minute of run time, which is longer than any unit test |
| A flag for each buffer, and a census when the engine finishes | Chosen |

The flag stops a second free where it happens, unless the buffer has been given out again; then the new owner's free or the census does. The census visits the
wheels, the dispatcher, the downlinks and the parcels between workers. Its price is that a new holder of packets must add itself, or is reported as a leak.
All 340 of the engine's tests, and a run on two hosts, passed with it under AddressSanitizer at the first try.

It does not say where a packet was lost. A test that waits for the engine to drain still hangs on a leak, until its time limit.
