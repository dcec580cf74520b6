# A host's death stopped the run as behind

**Who found it.** `test_an_exit_is_remembered_through_an_event_and_the_loss_of_its_host`, which failed once on a busy machine.

**How it showed.** With a `host_timeout` of 10 s, one of three hosts was killed, and a tiny run stopped as 5 s behind.

**Cause.** A host excused only its own wait for a silent peer. But one survivor can see a closed connection, and lose the dead host at once, while the other sees [only resets](reset-loses-a-host-despite-a-relay.md), and waits out the timeout. The first then waits for the second, with no silent peer of its own.
The failed run's logs were not kept, so that this was its cause is inferred. A kill that one survivor cannot see gave the same stop every time, in both orders.

**Fix.** A host's reports say whether it waits for a silent peer, and every host that hears one excuses that time. Excuses are now spans of run time, so a wait that several tell of counts once. Two more ways to the same stop were found by reading, and closed:

- A stall just after a host had read its clock was excused against the lag from before it, which was none.
- In loose order, a backlog got time to enter on the hosts that had waited, but not on the one that had stalled.

**Not chosen.** Excusing every second in which no packet moves, whatever the cause. It needs no report, but link state that takes a second for each epoch would then never stop a run. So one thread that stands still for 5 s while its host runs on still stops it.

**Cost.** One more byte in a report, in protocol 11.

**Test.** `test_a_death_that_only_one_host_notices_at_once_stops_no_run`. With no clock, in `run_life_test.cc`: `APeersWaitForASilentHostIsExcusedWhileItTellsOfIt`, `AStallJustAfterItHasReadTheClockIsExcused` and `TheBacklogOfItsOwnStallGetsAsLongAgain`.
