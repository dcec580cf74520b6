# The plot of a delay's distribution could end at 3%

**Found by** a model, in a screenshot of another fix.

**How it showed.** Behind a full queue, where 97% of packets had the greatest delay, the axis ended at 3%.

**Cause.** The axis was fitted to the points, but missed the last. That one has the same delay as the point before it.

**Fix.** The axis always reaches 100%.

**Tests.** `test_the_distribution_reaches_the_top_when_most_packets_are_the_slowest` in `tests/system/test_report_over_time.py`.
