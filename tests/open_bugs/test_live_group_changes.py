"""A change to a group has the answer of the same event planned, however long it makes a queue."""

from marks import open_bug
from support.offline import world


@open_bug("live-fade-past-a-minutes-queue")
def test_a_live_fade_that_makes_a_queue_last_over_a_minute(skein):
    def counts(**log):
        settings = world(
            duration="3 s",
            terminal={"up_rate": "2 Mbit/s", "queue": "1 s", "burst": "300 kB"},
            terminals=[{"name": "u", "count": 2, "lat": 47, "lon": 7, "radius": "50 km"}],
            traffic=[{"from": "u", "to": "gateway", "model": "bulk", "flows": 4}],
            **log,
        )
        return skein.run(settings, "--offline").summary["synthetic"]

    steps = {1000: {"down": True}, 1200: {"rate": "300 kbit/s"}, 2000: {"rate": "10 kbit/s"}}
    events = [{"at": f"{ms} ms", "group": "u", **what} for ms, what in steps.items()]
    changes = [{"known": f"{ms - 400} ms", **event} for ms, event in zip(steps, events)]
    assert counts(changes=changes) == counts(events=events)
