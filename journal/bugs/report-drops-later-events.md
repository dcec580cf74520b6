# The report left out events after the 1,000th

**Found by** a model, in an independent check of 0.5.0.

**How it showed.** The plots had no marks for later events, and nothing said that there were more.

**Cause.** The marks came from the table of events, which has a bound.

**Fix.** The marks have their own list of times, with no bound. The table says how many it leaves out.

**Tests.** `test_every_event_is_marked_and_in_a_colour_of_its_own` in `tests/system/test_report_over_time.py`.
