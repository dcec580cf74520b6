# A machine's stall failed the controller

**Who found it.** A model, in an independent check of 0.5.0.

**How it showed.** A controller had used under 0.5 s of its 3 s when the machine stood still for 4 s. It was failed, and never asked again.

**Cause.** Its deadline went by the clock.

**Fix.** `WakingTimer` counts only the time for which the host runs. The controller's grace time at the end has it too.

**Test.** `test_a_hosts_stall_does_not_count_against_its_controller`.
