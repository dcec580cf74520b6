# A resumed sweep gave up as soon as its hosts restarted

**Who found it.** A model, in an independent check, in one of 16 sweeps under faults.

**How it showed.** The sweep was waiting for two runs that its killed predecessor had started. Every host was then restarted, and it exited with 5 within 2 s, though it should wait 3 minutes.

**Cause.** It waits only for hosts that have answered, and noted that only once a run had been tried on them.

**Fix.** It notes that whenever it has formed a group, which also ends any earlier absence.

**Test.** `RunQueue.ItWaitsForAGroupThatGoesBeforeItsRunIsTried`.
