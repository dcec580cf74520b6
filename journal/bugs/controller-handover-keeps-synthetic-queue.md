# A controller's handover sent the old queue beside the new one

**Who found it.** A model, in an independent check of 0.5.0.

**How it showed.** An uplink that fits 10,400 packets delivered 13,540, under `valid`.

**Cause.** The old queue's packets had been timed before the order was known, so the outage took none of them, while the new link started empty.

**Fix.** Orders become known before they hold, and a row for such a terminal waits for the packets whose times are fixed, as a live change to its group does. See [one rule for a change that meets a queue](../a-change-meets-a-queue.md).

**Cost.** With a `lag` of under 500 ms, such a row can hold up to 400 ms after the rest of its answer.

**Test.** `test_a_controller_hands_a_synthetic_terminal_over`, in `test_changes_meet_queues.py`.
