# Viewers' `stalled_ns` wrapped at 2^64

**Found by** a model, in a check of the stated limits.

**How it showed.** A million viewers that stalled for 19,000 s each had 520 s a stall, under `valid`.

**Cause.** Sums are kept in milliseconds or microseconds, and were multiplied in 64 bits as they were written.

**Fix.** `users.csv` appends the zeros as text. `summary.json` has a floating-point number once a whole one does not fit.

**Test.** `FiguresAfterFaults.HaveStallsThatAddUpToMoreNanosecondsThan64BitsHold`.

**Cost.** None.
