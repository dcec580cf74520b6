# The report said that users' goodput was over the whole run

**Found by** a model, in an independent check of 0.5.0's pages in Chromium.

**How it showed.** Users that ran for 10 of 25 s had their goodput over the 10 s, under the note "Over the whole run". Two entries with the same ends and model looked alike.

**Cause.** The note was wrong. The figure is the summary's, as the manual defines it.

**Fix.** The note gives the true span, and each row starts with `traffic.N`, as in a sweep.

**Tests.** `test_like_entries_of_users_are_told_apart` in `tests/system/test_report_over_time.py`.
