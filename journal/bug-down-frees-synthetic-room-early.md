# A planned `down` frees room in a synthetic terminal's queue before it begins

**Found by** a model's reading of the code.

**How it showed.** A terminal's full queue was draining to the satellite that it had left, which was to go down 400 ms later. From the handover on, it took packets that it refused with no event.

**Cause.** [As it was for endpoints](bug-down-frees-room-early.md): one time stands both for when the link is free and for all that the queue holds.

**Fix.** None yet. The endpoints' fix was worked through for these queues, but not built. It keeps the doomed bytes of each cut until its time. A synthetic queue changes host with a handover and with a satellite's move, so both of those messages would need that list. Without them, fates would depend on the number of hosts, which is worse.

**Test.** `tests/open_bugs/test_queues_at_changes.py`.
