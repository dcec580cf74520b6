# `check` passed an arm that a run refuses

**Found by.** A model, in an independent check of 0.5.0.

**How it showed.** An arm with an event on a link that does not exist, or with an unknown `host`, was "valid".

**Cause.** `check` only loaded the other arms.

**Fix.** Each arm is also held to its sky, the hosts' names, the machine's congestion controls and the table of packets. That builds a network without terminals for each arm.

**Test.** `test_check_refuses_what_a_run_of_any_arm_would`, in `tests/system/test_settings_take_effect.py`.
