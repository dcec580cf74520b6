# Examples left `lag_ns` out of a packet's delay

**Found by.** A model, in a check of the examples.

**How it showed.** By reading. A packet that skein had read too late was drawn faster than it was, by its lag.

**Cause.** The manual's Python page, the analysis and failover examples and the notebook took `released_ns` - `sent_ns`. A delay also has `lag_ns`.

**Fix.** All four add it.

**Test.** `test_the_pandas_example_counts_a_packets_lag` in `tests/system/test_report.py`.

**Cost.** None.
