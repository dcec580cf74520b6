# The summary had a cut-off host's handovers

**Who found it.** A model, testing 0.5.0 as a user would.

**How it showed.** After a partition it had 164 handovers and 81 unplaced terminals, where the side that was up had 158 and 37.

**Cause.** It took the greatest count of any host.

**Fix.** [The result's side supplies them](partition-counts-users-twice.md).

**Test.** `FiguresAfterFaults.ComeFromOneSideOfAPartitionEvenIfAllHostsThenDie`.
