# `check` did not time the engine, though its cores were free

**Found by** CI, on another machine than the one that the tests were written on. It refused a whole hand-in.

**How it showed.** `test_check_times_a_load_that_may_not_fit_and_keeps_that_for_its_scenario` found `measured` false. It had passed in every run before.

**Cause.** There were two ways to that, and the log does not say which it took.
`check` read one instant's count of running threads for the whole machine, and held it against the cores that it was given. So with `--cores 0`, any two threads on the other 31 cores stopped the timing.
And a timing was thrown away if other work took over 7% of it, even on one core, where the process's own processor time gives the answer.

**Fix.** `check` watches its own cores for 100 ms, and times the engine if enough of them are free. On one core it goes by processor time.

**Failed tries.** The first guess was that CI's machine was fast enough for the load to "plainly fit". It cannot be: that is judged at the usual speed, which is a constant.
The first fix also made `doctor` call a shared core undisturbed, which its own test caught.

**Test.** That test, in `tests/system/test_capacity.py`, keeps every assertion. It no longer hopes for an idle machine: it shows `check` idle cores on a machine with 40 running threads, once with a hog on the core and once without. Both fail on the old code.
`test_check_leaves_a_busy_core_alone` has the other side. `test_check_times_a_load_on_a_core_that_is_really_free` uses the real counters, and `test_work_that_begins_during_a_timing_leaves_its_speed_alone` compares the speeds.

**Cost.** 100 ms for a `check` that may time the engine.
