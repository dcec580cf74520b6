# A stale holder wrote another result once the latecomer was dropped

**Found by** a model, in an independent check of [the fix for a host that comes up late](lone-stale-holder-writes-another-result.md), which had left it.

**How it showed.** A run was saved on its own host and on one that came up during it. The first lost its disk and the second was taken out of the file. `fetch` gave an `incomplete` result as saved.

**Cause.** A host that was noted as down counted as having no lost disk if it did not answer, even if it was no longer asked.

**Fix.** That holds only for a host that is still in the file.

**Test.** `test_a_host_that_died_before_a_third_came_up_writes_no_other_result`.
