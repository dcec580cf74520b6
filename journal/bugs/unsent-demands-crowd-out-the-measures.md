# Demands that never sent took a sweep's measures

**Found by** a model, in a check of sweeps.

**How it showed.** A matrix's 20 largest rows began after the run's end, so no demand was measured. `demands.csv` gave them times past that end.

**Cause.** The largest were chosen by rate alone.

**Fix.** Only rows that send within the run are ranked, and both times are cut to the run's end.

**Test.** `test_a_sweep_measures_the_demands_that_send_within_the_run`.

**Cost.** Nothing.
