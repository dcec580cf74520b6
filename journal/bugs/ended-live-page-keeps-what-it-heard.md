# After a host is lost, the ended live page's pairs differ from the result

**Found by.** A model, in a check of runs that lose a host.

**How it showed.** A short pair had a loss of 0% on the page, and 11% in the report. With three local hosts, one pair had 0% for 3%, and another 10% for 1%.

**Cause.** The view asks each host for its own rows, several times a second. What a lost host recorded after the last question reaches the result through its mirrors, and never reaches the view. Its last deliveries then read as lost, and its last sends are missing. At the end the view takes only the result's summary, which has no rows for pairs.

**Fix.** None yet. No rule in the view can tell those packets' fates. It would have to merge the result's packets as `fetch` does, which takes minutes for a large run, or hosts would have to serve rows from their mirrors. The report and `flows.csv` are right.

**Test.** `test_the_ended_page_has_the_results_loss` in `tests/open_bugs/test_live_page.py`.
