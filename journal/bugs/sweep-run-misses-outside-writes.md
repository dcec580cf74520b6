# A sweep's run misses what an outside program writes to an old file

**Found by** a model, in an independent check of [the fix for stale mappings](sweep-reads-stale-mapping.md), which caused it.

**How it showed.** A line that was appended during a run, to an ignored file in the scenario's folder, did not reach the application. In 0.5.0 it did.

**Cause.** The run reads the copy that was made as it started.

**Fix.** Hosts are told which files the sweep does not watch, and treat those as they do a temporary folder's: only one with several hard links is copied. An outside write to a watched file already keeps the run from counting.

**Cost.** A run's plan has the patterns, so the protocol changed. A [read-only mapping can be stale](sweep-maps-stale-temporary-file.md) for an ignored file, as in 0.5.0. Listing it in `inputs` avoids that.

**Tests.** The last two in `tests/system/test_sweep_scratch_as_files.py`.
