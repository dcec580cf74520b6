# A cut-off host's links had twice their rate

**Who found it.** A model, testing 0.5.0 as a user would.

**How it showed.** After a partition, 1,584 rows of `loads.csv` had 200 Mbit/s for links of 100.

**Cause.** A down host's loads counted until it was given up, by the clock. But the others had stood still meanwhile, and took its links over from just after the cut.

**Fix.** Its loads end where the result's log takes it down, if that is sooner.

**Test.** `FiguresAfterFaults.HaveALinkThatWasTakenOverOnce`.
