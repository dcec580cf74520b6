# A host that stepped back to an old file ended a live run

**Found by** a model, trying to break [the rule on a run's own hosts](../a-runs-own-hosts.md).

**How it showed.** h2 had run with a file that had h3, and started again with one that lacked it. h3 was in a run, and silent to h2 for 2.5 s. h2 saved that run as `incomplete`.

**Cause.** Any change of a store's file was taken for an operator's later word.

**Fix.** A file rules out no host that a peer's file still has.

**Tests.** `test_a_step_back_to_a_former_file_does_not_rule_out_a_host_that_stalls`.

**Cost.** While some host keeps a former file, a deserted run of a dropped host waits for `skein save`.
