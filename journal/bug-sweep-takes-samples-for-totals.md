# A sweep took samples for totals

**Found by** an independent check run by a model (its `input-fixes` part).

**How it showed.** A file lost its means to `"all_acked": true` in some rows, to a row `unlimited,3` below `10,1` and `20,2`, or to peers named `p25` and `p26`.

**Cause.** The rules for [flags and percentiles](bug-sweep-mean-takes-percentile-rows.md) and for [sums](bug-sweep-knows-only-english.md), which no release had, were too wide.

**Fix.** Only a few whole keys, such as `summary`, flag a total. A labelled row with a sum is only noted. `p25` and `p75` decide nothing.

**Test.** `Measures.SamplesThatOnlyLookLikeTotalsKeepTheirMean`.

**Cost.** None.

**Since then** [one rule](a-sweep-is-told.md) has replaced this mend, and its tests stand for those above.
