# A live change of rate under `capacity` made the host abort

**Who found it.** A model, in an independent check of 0.5.0.

**How it showed.** A satellite's rate was lowered 0.3 s before a slot, and the host stopped at the timing wheel's assertion. At 0.6 s before, the run lost a third fewer packets than with the same event planned.

**Cause.** That policy moves terminals by the rates of satellites and antennas, but only a `down` waited for terminals' queues.

**Fix.** Under `capacity`, a change to such a rate, or a group's `down`, waits for every synthetic terminal, for 400 ms at most. Longer queues are timed again. A gateway's `down` waits for all gateways' antennas, since they choose by the room that the others leave.

**Cost.** Such a change holds up to 400 ms later.

**Test.** `test_a_live_rate_moves_a_synthetic_terminal_under_capacity`, in `test_changes_meet_queues.py`.
