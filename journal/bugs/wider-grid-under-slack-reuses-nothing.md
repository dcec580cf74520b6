# A wider grid under slack reused no run

**Found by** a model, in a check of sweeps.

**How it showed.** After `--arm night`, the sweep of all arms did the runs of `night` again.

**Cause.** A seed's runs share the cut of the first arm, and the cut is part of a run's name.

**Fix.** The folder notes each run's cut. A seed that has such a run keeps its cut. A changed scenario has none, and gets a fresh one. Offline runs are exact, and get none.

**Test.** `test_a_wider_grid_under_slack_keeps_its_runs`.

**Cost.** Resuming a sweep with slack loads each scenario once more.
