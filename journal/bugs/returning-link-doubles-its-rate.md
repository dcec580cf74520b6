# A link that came back had twice its rate

**Who found it.** A model, in an independent check of 0.5.0.

**How it showed.** A link of 10 Mbit/s with a queue of 400 ms was gone for 100 ms. It then carried 20 Mbit/s, and new packets overtook old ones.

**Cause.** A link inherited its bucket only from the slot just before. After a gap it started idle, while the packets that it had timed were still leaving.

**Fix.** The bucket of a link that has ended is kept, with its satellite's managed queues, for as long as it is busy, and moves with them between hosts. A link that comes back goes on from there, unless its queue was lost.

**Test.** `test_a_link_between_satellites_has_a_gap_by_a_table_or_a_controller`, in `test_changes_meet_queues.py`. The plain model has the rule too.
