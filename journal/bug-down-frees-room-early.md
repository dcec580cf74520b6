# A planned `down` freed room in an endpoint's queue before it began

**Found by** a model's reading of the code.

**How it showed.** An endpoint's full queue was draining to the satellite that it had left, and that satellite was to go down 400 ms later. From the handover on, the queue took packets that it refused with no event, or with the same change made live. The backlog in `links.csv` dipped at the handover too.

**Cause.** Under tail drop, the new link's first packet takes over the time that the doomed packets would have had. That one time also stood for all that the queue held, so their room went with it.

**Fix.** `Departures` keeps their bytes and their count until each one's cut, and the queue and its backlog add those.

**Later.** A synthetic terminal's queue [got the same rule](bug-down-frees-synthetic-room-early.md).

**Cost.** Such a queue drops more before the event, and a replay of an earlier release's result can differ.

**Test.** `test_a_down_frees_no_room_in_a_queue_before_it_starts` in `tests/system/test_queues_at_link_changes.py`, and the plain model.
