# Notices that were due after the end made a run late

**Found by** a check run by a model, with 1,000 applications and a handover just after the end.

**Cause.** Every notice that was sent over 20 ms late counted. Stopping the applications keeps the API's threads from their cores, though nothing is promised of time by then.

**Fix.** From part format 5, a notice counts only if it was due before the run's duration, and before any stop. `notices.csv` still has them all. Stored parts keep their counts.

**Not taken.** A mark in each notice's record, as epochs have. The API does not know of an early stop, and the part already has both times.

**Test.** `tests/unit/record/host_facts_test.cc`.
