# A sweep began with an arm that no run accepts

**Found by** a model, in a check of the sample, the lead and slack.

**How it showed.** With slack and no lead in real time, it tried each such run three times before it exited 2.

**Cause.** Only the hosts, and later `check`, applied that rule.

**Fix.** The sweep's plan applies it before any run.

**Test.** `test_real_packets_are_refused` in `test_slack.py`.
