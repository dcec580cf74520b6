# A sweep gave up on a named host that was repairing

**Found by** a model, in a check of sweeps.

**How it showed.** Each run was refused as a mistake in the scenario, and the sweep exited 2 within seconds.

**Cause.** The group was formed without the host, and the launch saw only the group.

**Fix.** [A host's trouble costs no try](../sweep-retries.md#hosts-that-are-up-and-take-no-run). A named host that answers is waited for. One that does not is named as absent, and not as a mistake.

**Test.** `test_a_sweep_waits_for_a_named_host_that_is_repairing`.

**Cost.** Nothing.
