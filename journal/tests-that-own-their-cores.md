# Tests that own their cores

**The problem.** Three whole runs of CI in four had failed, each in one test that passed when it was run again. A system test owned one or two cores and borrowed its neighbours', so a test that asserted a time, a blame or a verdict met whatever three other tests did just then.

## Options

| option | tests with cores of their own | outcome |
|---|---|---|
| As it was: only those marked `alone` | 48 of 2,898 | The system tests took 13 minutes on 32 cores |
| Every test owns the four cores that it sees | All | Not built. Eight at a time, they would take about 30 minutes, by their noted durations |
| **Those that depend on the clock** | 524 of 2,901 | Chosen. With the tests of later fixes they are 610, and take 16 minutes |
| Trying a failed test again, or wider limits | | Ruled out: both hide the product's own faults |

`faults` and `no_moves` now imply `alone`, since such a test counts on `host_timeout` and on its hosts' pace. The rest were found by reading each test's source, with its helpers', for sleeps, pauses, cuts, clocks and times of release. A test that only accepts `late` as one outcome of several was left. An `alone` test sees only the cores that it owns.

Nothing enforces the mark on a new test.

## What the failures were

Three of the four that were traced were faults of skein's.

- [A wait for a core was put down to load](bugs/other-work-blamed-on-load.md).
- [A thin link lost a healthy host](bugs/thin-link-loses-a-healthy-host.md).
- `test_a_burst_of_skeins_own_work_is_not_put_down_to_other_work` failed 8 times in 40 on cores of its own, with and without those fixes. The rest of the guest was busy, and its hypervisor took up to a third of the test's core. The failures that were read had lost 320 and 340 ms, which is more than the burst's own 290 ms. So that test and the one of a pause now have the whole machine.
- The tests of a thin link's relief ran three hosts on four cores. On a busy guest the relief then [did not come](bugs/crowded-hosts-hide-a-thin-link.md), which is an open bug. Those tests are now its own, unchanged and expected to fail. The system tests have the same steps with four cores for each host.

**A wrong guess.** Owning a core was taken to mean having it. In a guest, what the hypervisor takes from one core grows with the load on the others.
