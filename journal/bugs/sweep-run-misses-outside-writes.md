# A sweep's run misses what an outside program writes to an old file

**Found by** a model, in an independent check of [the fix for stale mappings](sweep-reads-stale-mapping.md), which caused it.

**How it showed.** A line that was appended during a run, to an ignored file in the scenario's folder, did not reach the application. In 0.5.0 it did.

**Cause.** The run reads the copy that was made as it started.

**Fix.** None yet. Hosts could be told the patterns of `--ignore`, and copy none of those files. We kept the copies, since a run that misses its own writes is the worse fault.

**Tests.** `tests/open_bugs/test_scratch_past_its_copies.py`.
