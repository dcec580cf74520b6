# A sweep averaged percentiles, flagged totals and logged failures

**Found by** an independent check run by a model (its `clients` part).

**How it showed.** Samples of 40, 60 and 20 above a row `p99` gave 180. Means were also wrong beside `{"summary":true}`, a total with an earlier word such as `"algo":"min"`, `WARNING: timeout` and `{"r":{"ok":false}}`. `stream 1 40ms` gave 1 in the unit `40ms`.

**Cause.** The lists of words lacked percentiles and log levels. Only a JSON row's first label counted, and never a key. `ok` was compared with the whole path of keys. Any word passed for a unit.

**Fix.** Each of those now leaves no mean, with a note. `p99` is still a name in a file that has had one such as `p1`.

**Test.** `Measures.PercentilesFlaggedTotalsAndLoggedFailuresLeaveNoMean`.

**Cost.** A table whose first peer is named like `p50` is left out, with a note.

**Since then** [one rule](a-sweep-is-told.md) has replaced this mend, and its tests stand for those above.
