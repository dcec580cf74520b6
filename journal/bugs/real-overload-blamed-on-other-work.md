# A run that real packets overloaded was told to stop other work, or to lower `--scale`

**Found by** a model, in an independent check of 60c2cf0a with five to eight downloads on four cores, and no synthetic traffic.

**How it shows.** `waits.csv` had the busiest thread 85 to 99% busy while they ran, and `stalls.csv` next to nothing. The `late` verdict named `stalls` or `applications`. When it did name `load`, it advised a lower `--scale`, which leaves real traffic alone.

**Cause.** The load was averaged over the seconds in which the engine was behind. Real packets can be late while the engine keeps time, so those were other seconds, such as the run's idle first one, or there were none.

**Fix.** A host's facts list the seconds in which its busiest thread was full. If those are at least half of the seconds in which it made anything late, its own waits count as load, and so do its late packets. The advice goes by which kind of packet was most of the work, with a real one counted as 30 synthetic ones.

**Test.** `Blame.ThreadsThatWereFullWhileRealPacketsWereLateAreTheCause`, which needs no clock.
