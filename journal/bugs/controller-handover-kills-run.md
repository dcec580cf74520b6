# A controller's handover made the host abort

**Who found it.** A model, in an independent check of 0.5.0.

**How it showed.** A controller moved a synthetic terminal whose uplink held over 400 ms, with an `outage` or `in_flight = "drop"`. The host stopped at the timing wheel's assertion.

**Cause.** As after [the loss of a host](host-loss-crashes-survivors-long-uplink.md). An order became known only in the epoch in which it held, and timed no queue again.

**Fix.** Orders follow [one rule for a change that meets a queue](../a-change-meets-a-queue.md).

**Test.** `test_a_controller_hands_a_synthetic_terminal_over`, in `test_changes_meet_queues.py`.
