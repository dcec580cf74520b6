# A run that never started became `last`

**Found by** a model, in a check of the operator's tools.

**How it showed.** A host died while the run waited for the wall clock. If it was the first, the run got an `incomplete` result and was `last`. Otherwise it stayed `not saved`.

**Cause.** Nothing on any disk told a run that was waiting from one that had just begun.

**Fix.** The first host opens the stream `cut-before-start` before anything of the run is stored, and discards it durably before it fixes the start. A crash or a refusal seals it. A run that has it whole, and no records, is not listed and is never `last`. It is not removed, since a disk image from that moment could then delete a saved result.

**Tests.** `test_a_run_that_never_started_is_not_listed_and_is_never_last`.

**Cost.** Three more syncs at each start. If the first host never returns, the run is still listed as `not saved`.
