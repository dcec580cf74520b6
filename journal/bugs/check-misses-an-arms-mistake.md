# `check` passed an arm that could not run

**Found by** a model, in a check of sweeps.

**How it showed.** It exited 0 for an arm with a rate that no flow can send, or a sample that was too thin for its links.

**Cause.** Arms were built without their terminals and traffic.

**Fix.** Each arm gets the preview that a sweep makes of it, and the same refusals as the scenario itself.

**Test.** `test_check_refuses_an_arm_whose_traffic_a_run_refuses`.

**Cost.** `check` builds each arm in full, with a quick survey.
