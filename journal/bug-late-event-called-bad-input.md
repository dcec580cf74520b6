# A sound event near the end was called bad input

**Found by** an independent check run by a model (its `history` part).

**How it showed.** `skein event` with no `at` exited 2, with "at: the run is over by then".

**Cause.** A change waits for the packets that may be queued. When that put it off past the end, it was refused as if the user had chosen the time.

**Fix.** Such a change is refused with "the run is ending": exit status 1, or 503 from the API.

**Test.** `test_changes.py::test_an_event_that_would_hold_only_after_the_end_is_not_bad_input`.

**Cost.** None.
