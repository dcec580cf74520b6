# `skein stop` failed when another run took its host's port

**Found by** a whole run of CI, in `test_an_event_that_would_hold_only_after_the_end_is_not_bad_input`.

**How it showed.** The run stopped and was saved, but `skein stop` exited 1: "the two ends' credentials are not from the same cluster".

**Cause.** Without a cluster, hosts end with their run. `stop` asks them until they are gone, and another run's host had taken the port between two questions.

**Fix.** Once `stop` has seen the run, a refusal at its port means that it has ended, as silence does.

A command that first calls in that instant can still get the refusal. It is left, since a refusal is also how a run of another version answers.

**Test.** `test_a_stop_succeeds_though_another_host_takes_the_port`, which failed with that message before the fix.
