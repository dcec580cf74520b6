# A link that ended lost its managed queue

**Who found it.** A model, in an independent check of 0.5.0.

**How it showed.** A contact ended with 100 packets queued. Under `tail_drop` all were delivered, and under `head_drop` 13.

**Cause.** A managed queue could feed only a link of the present slot, so its packets were routed again, and had no other way.

**Fix.** It goes on feeding [the bucket that the link has left](returning-link-doubles-its-rate.md), under its discipline. Each packet has the delay between the two satellites at its turn. An antenna's queue is still routed again, as under tail drop.

**Test.** `test_a_link_between_satellites_has_a_gap_by_a_table_or_a_controller`, in `test_changes_meet_queues.py`. The plain model has the rule too.
