# The report's stalls read as one number

**Found by** a model, in an independent check of e2963478 in a browser.

**How it showed.** One stall of 915 ms was shown as "1, 915 ms", which reads as 1,915 ms.

**Cause.** A comma joined the count and the time.

**Fix.** The time is in brackets.

**Test.** `test_a_count_of_stalls_does_not_run_into_their_time` in `tests/system/test_report_over_time.py`.
