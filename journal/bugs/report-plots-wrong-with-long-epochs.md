# The report's queues were wrong with long epochs

**Found by** a model, in an independent check of 0.5.0's clients.

**How it showed.** With epochs of 1 s, 100 drops a second were plotted as 1,000, and a full queue as empty for 90% of the time.

**Cause.** Queues have a row for each epoch, and the report put each row in one interval of 100 ms. An epoch of 75 ms was wrong too, since some intervals got two rows.

**Fix.** Those plots have their own interval: the fewest whole epochs that cover a pair's.

**Tests.** `test_a_full_queue_reads_the_same_with_any_epoch` in `tests/system/test_report_over_time.py`.
