# A sweep passed over lines such as `rtt timed out`

**Found by** an independent check run by a model (its `operator` part).

**How it showed.** `rtt` got the mean of the replies alone, with no note, which flattered the arm that lost most. `rtt=40ms loss=0` became a measure.

**Cause.** Each line was split by itself, so this one gave the word "out" to the name "rtt timed".

**Fix.** The names that have numbers are found first. A line that starts with one of them, and does not give its number, is a word for it, and the name then has no mean.

**Test.** `Measures.ALineThatFailsToGiveItsNamesNumberLeavesNoMean`.

**Since then** [one rule](a-sweep-is-told.md) has replaced this mend, and its tests stand for those above.
