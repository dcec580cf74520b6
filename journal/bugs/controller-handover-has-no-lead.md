# A controller's handover was announced with no lead

**Who found it.** A model, in an independent check of 0.5.0.

**How it showed.** A handover that was ordered 3 s ahead had its `planned` notice at the instant that it happened.

**Cause.** An order became known only in the epoch in which it held.

**Fix.** It becomes known `notices.lead` before that, or as soon after as its answer has come. See [one rule for a change that meets a queue](../a-change-meets-a-queue.md).

**Cost.** Offline, packets wait for an answer where it is to become known. So with endpoints on the ground, a controller and the engine work side by side for that much less of each `lag`.

**Test.** `test_a_handover_that_a_controller_orders_is_announced_once_it_is_known`, in `test_changes_meet_queues.py`.
