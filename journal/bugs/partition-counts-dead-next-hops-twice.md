# `dead_next_hop` was greater than `no_link` after a partition

**Who found it.** A model, in an independent check of 0.5.0.

**How it showed.** With `routing.convergence` and one host cut off, the summary had 4,588 dead next hops among 0 packets with no link.

**Cause.** A cut-off host's totals are put back to the last second before it parted. The counts of dead next hops and of loops were not among those that were kept for each second.

**Fix.** They are, and so is the count of skipped births.

**Test.** `FiguresAfterFaults.ComeFromOneSideOfAPartitionEvenIfAllHostsThenDie`.
