# Both sides of a partition added to `buckets.csv`, `nodes.csv` and `seconds.csv`

**Who found it.** A model, as a lead in an independent check on the way to 0.5.1.

**How it showed.** A cell's rows could be there twice. `seconds.csv` did not add up to the summary, and `nodes.csv` had packets that the summary did not. After a death, `nodes.csv` lacked up to 5 s more than the totals did.

**Cause.** These tables were merged without the summary, so they knew of no side. A host wrote its routers' totals every 5 s, with no time.

**Fix.** A host's buckets end where its sky parts from the result's. Its routers and synthetic packets count up to the second that the totals have. For that it writes what its routers have counted each second.

**Cost.** Parts have format 8. They hold five times as many tables of routers, each of differences in place of totals.

**The other tables.** `users.csv`, `loads.csv` and `answers.bin` had the rule already. `packets.csv`, `flows.csv`, `delays.csv`, `hops.csv`, `links.csv`, `handovers.csv` and `paths.csv` have each real packet or endpoint once, whatever its side, and need those rows to explain it. `waits.csv`, `stalls.csv`, `epochs.csv` and the summary's `releases` are about each host's own timing.

**Test.** `FiguresAfterFaults.OfBucketsNodesSecondsAndNoticesComeFromOneSideSinceFormat8`, which also merges format 7, and `test_one_side_of_a_partition_supplies_each_table`.
