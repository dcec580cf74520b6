# A managed queue escaped its contact's loss once that had ended

**Who found it.** A model, in an independent check of the fix that caused it.

**How it showed.** Over a link that loses half, `head_drop` delivered 385 of 400 packets, and `tail_drop` 202.

**Cause.** An ended row kept its rate but not its loss. Nothing had read that until [a managed queue outlasted its link](ended-link-loses-managed-queue.md).

**Fix.** It keeps both.

**Test.** `test_a_contact_that_has_ended_sends_its_managed_queue_with_its_rows_loss`, in `test_changes_meet_queues.py`.
