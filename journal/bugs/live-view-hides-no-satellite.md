# The live view showed a terminal with no satellite as healthy

**Found by** a model, in an independent check of 0.5.0's pages in Chromium.

**How it showed.** A terminal at 85 degrees, under a shell of 53, had "no handover so far".

**Cause.** The page knew only of changes, and a terminal that never has a satellite has none.

**Fix.** Hosts also report which endpoints have no satellite now, in protocol 10.

**Tests.** `test_a_terminal_that_never_had_a_satellite_says_so` in `tests/system/test_page_truth.py`.
