# Every host is silent on crowded cores

**Problem.** A loose run with no fault once had all its hosts silent for about 10 s, and exited 5. And `test_each_host_in_turn_repairs_its_disk[empty-5]` once failed on crowded cores, with every packet late.

**Method.** Ten copies of that test at once on four cores, so 50 hosts, each in a network namespace. That is five times the crowd of `.ci/run`. The machine was busy besides, so the counts are rough.

**The first guess** was a worker at nice -20 that starves its host's other threads. It is not needed: these hosts are in a user namespace, and all their threads had nice 0.
The cores were simply full. Threads waited up to 10 s for one, and in the worst seconds most of the time went to the listeners' threads, much of it in TLS handshakes. A caller that gets no answer calls again, and a host took its callers in order, including those that had hung up.

| change | tests in which hosts did not answer in time |
|---|---|
| None | 18 of 20, 7 of 10, 8 of 10 |
| No probes of a peer on the same kernel until TCP has repeated a heartbeat, as on loopback | 9 of 10 |
| That, and a call that was taken is repeated after ever longer waits | 5 of 10, 7 of 10 |
| Both, and no handshake with a caller that has hung up | 4 of 10 |
| **Only the last** | 7 of 10 |

**Chosen.** Only the last, since that work can serve nobody. Its gain here is within the noise. The other two change how lost packets are borne, and these counts do not justify that.
So a dozen hosts on each core can still be silent for longer than a client waits. The client then says that they did not answer, and [claims no result](bugs/silence-as-an-answer.md#hosts-that-get-no-core-leave-the-client-with-no-result).

**The test had a fault of its own.** It ended with a run of 2 s, in which every probe had to be heard. In four of ten runs of one round every packet was delivered and every promise kept, but some probe was not heard while the others were listening.
That run was made to last until each had been heard, and was then stopped. But then no fault test saw a later run end by itself.
So the run of 2 s is back, with all its checks. Only if it was `late` may a probe go unheard, and that probe must then be heard in a run that waits for it.

**Test.** `EchoHost.CallersThatHaveGivenUpKeepNoneWaiting`.
