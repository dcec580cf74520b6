# `check` left out the work of the long queues that a fade makes

**Found by** a model, in a check of runs at their limits.

**How it showed.** An event slowed 2,000 terminals below their load, with a queue of 3 s. The scenario "fitted" 4.4 times over, and the run stopped 5 s behind.

**Cause.** Only their memory was counted. A rehearsal measures the long queues of the links' own settings, but ends before a fade has filled any.

**Fix.** None yet for this case. Each packet that a fade puts into a long queue now counts as 70 hops, less those that the first slots have already. That run took 12.6 s of CPU offline, against 2.5 s with a clear sky and 2.4 s with a queue of 100 ms. `check` still gives it room for 3.8 times its traffic. The likely reason is that the fade begins within the first slots, so the subtraction cancels it. Leaving that out was not tried.

**Test.** `Fit.CountsTheWorkOfTheLongQueuesThatAFadeMakes` passes, with a quick survey. `tests/open_bugs/test_limits.py` shows what is left.

**Cost.** None.
