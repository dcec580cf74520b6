# `check` left out the work of the long queues that a fade makes

**Found by** a model, in a check of runs at their limits.

**How it showed.** An event slowed 2,000 terminals below their load, with a queue of 3 s. The scenario "fitted" 4.4 times over, and the run stopped 5 s behind.

**Cause.** Only their memory was counted. A rehearsal measures the long queues of the links' own settings, but ends before a fade has filled any.

**Fix.** Each packet that a fade puts into a long queue counts as 70 hops. That run took 12.6 s of CPU offline, against 2.5 s with a clear sky and 2.4 s with a queue of 100 ms.

**Test.** `Fit.CountsTheWorkOfTheLongQueuesThatAFadeMakes`.

**Cost.** None.
