# The check saw no error in probes

**Found by** a model, in a check of the exact check's first version.

**How it showed.** Queues dropped none of 5,990 probes with a short TTL, for 237, under `valid`.

**Cause.** A probe whose TTL ran out counted as lost in both models, and routers' answers were left out.

**Fix.** Such a probe counts as having arrived, and each router's answers are a pair.

**Test.** `test_probes_whose_ttl_runs_out_are_judged`.
