"""Rounding merges no two events on one subject."""

from support.program import BAD_INPUT
from support.scenario import scenario


def test_a_live_event_that_rounding_would_join_to_a_planned_one_is_refused(skein):
    planned = {"at": "500 s", "until": "600.01 s", "node": "london", "rate": "1 Mbit/s"}
    run = skein.start_run(scenario(duration="1 h", time={"epoch": "100 ms"}, events=[planned]))
    skein.wait_for_run_time(run, 0.1)
    asked = skein("event", "node=london", "rate=1Mbit/s", "at=600.09s", "for=5s", expect=None)
    assert asked.status == BAD_INPUT
    skein("event", "node=london", "rate=2Mbit/s", "at=600.01s", "for=5s")
