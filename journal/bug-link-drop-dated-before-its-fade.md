# A link's drops were dated before the fade that caused them

**Found by** an independent check run by a model (its `core` part).

**How it showed.** A satellite's own bucket had a backlog, and its link to a gateway faded at 1.5 s. Of 249 drops there, 164 had an earlier `due_ns`, from 0.57 s.

**Cause.** A drop was dated when the packet reached the satellite, and not when it came to the link's queue.

**Fix.** A real packet's drop has the later time. A synthetic packet's shows only in the digest, and is left as it was.

**Cost.** A replay of an earlier release's result gives these packets another `due_ns`.

**Test.** `test_a_link_behind_a_satellites_backlog_drops_nothing_before_its_fade` in `tests/system/test_queues_at_link_changes.py`, and the plain model.
