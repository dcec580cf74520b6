# Three tests failed under heavy outside load

**Who found it.** Runs of the tests, on a machine with a load of over 100. Each failed once, and only the third's output was kept. A model then made each fail on purpose.

| test | cause | now |
|---|---|---|
| `test_a_pause_near_the_limit_is_either_late_or_a_loss[2.3]` | It had no margin, and promise 5 does not count time for which the other hosts stand still. Stopping both for 0.15 s gives a run that is rightly only `late` | The pause lasts until their heartbeat threads have had 2.3 s in which they did not wait for a core. The assertions are the same |
| `test_the_far_side_of_a_partition_makes_no_result_of_its_own` | Its run of 4 s ended before the probes had heard each other, so the cut was never made: 3 of 6 times beside five busy programs on four cores | The run lasts until each side is stopped, after the cut. 4 of 4 passed under a like load. `test_a_majority_without_the_client_makes_no_result_until_the_sides_meet` had the same race |
| `test_an_ordinary_user_has_mptcp_nat_and_attach` | An emulated core needs half its time for a run with no traffic. With less, the run stops as behind, as promised | The guest is told that its counter is three to six times as fast as it is, so its clock is as much slower. Under a like load the run is `valid` until its first packet |

None was a fault of skein's.

**Failed try.** With QEMU's `-icount` the guest's clock follows its instructions, but its cores then share one thread, and the test had not ended after 200 s.

**Cost.** The guest's tests take up to twice as long.
