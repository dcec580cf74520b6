# A pair's counters started again within a run

**Found by.** A model, in a check of the live view.

**How it showed.** A pair sent 20 packets, paused for 66 s and sent 3. `skein_pair_packets_total` was 3.

**Cause.** The view forgets a pair that has been quiet for a minute, to make room for another. Its totals went with it.

**Fix.** The totals are put aside, and the pair goes on from them.

**Test.** `LiveHistory.APairsCountersGoOnAfterAQuietMinute`.

**Cost.** The view keeps one set of sums for each pair that it has shown.
