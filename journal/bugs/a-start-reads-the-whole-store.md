# A run's start read the whole store

**Found by** a model, in a check of sweeps.

**How it showed.** With 3,200 results, each run of a sweep first opened all their objects.

**Cause.** The next run's order was taken from a full listing. Opening a store also looked for a tombstone of every run.

**Fix.** The order comes from the names of the starts, which an index keeps. Only runs that it lacks are looked into, so a restored run still counts. A short offline run beside 3,200 results took 0.50 s of processor time, and 0.16 s beside none. Names alone brought that to 0.28 s, and with the index the difference is lost in the noise.

**Tests.** `OneResultTest.TheNextOrderComesFromAnIndexAndFromTheRunsThatItLacks`.

**Cost.** A start still lists the names in `runs/`.
