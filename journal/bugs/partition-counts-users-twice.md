# Both sides of a partition counted the same users

**Who found it.** A model, in an independent check of 0.5.0.

**How it showed.** 24 users whose links add up to 24 Mbit/s had 41 Mbit/s in `users.csv`.

**Cause.** Each side takes over the other's users. The packets' totals stopped counting a cut-off host where its sky parted from the result's, but the users' sums had no such rule.

**Fix.** `parting_of` gives that instant for both. The other keys of the summary had the same fault: handovers, unplaced terminals and the controller's answers were the greatest of any host's, whatever its side. They now come from the result's side, as do moves and takeovers.
If every host died after the partition, no side was up, and even the packets counted twice. The result's side is then the hosts that its log has not taken down.

**Cost.** A table's rules have changed, so parts have format 7. Stored results keep their figures.

**Test.** `FiguresAfterFaults.ComeFromOneSideOfAPartitionEvenIfAllHostsThenDie`.
