"""A change to a group has the answer of the same event planned, however long its queues are."""

from marks import open_bug
from support.offline import world


@open_bug("live-lift-after-a-minutes-queue")
def test_a_live_end_of_a_fade_that_made_a_queue_last_over_a_minute(skein):
    def counts(**log):
        settings = world(
            duration="3 s",
            terminal={"up_rate": "2 Mbit/s", "queue": "1 s"},
            terminals=[{"name": "u", "count": 2, "lat": 47, "lon": 7, "radius": "50 km"}],
            traffic=[{"from": "u", "to": "gateway", "rate": "12 Mbit/s"}],
            **log,
        )
        return skein.run(settings, "--offline").summary["synthetic"]

    fade = {"at": "1 s", "group": "u", "rate": "10 kbit/s"}
    lift = {"at": "2 s", "group": "u", "rate": "2 Mbit/s"}
    assert counts(events=[fade], changes=[{"known": "1600 ms", **lift}]) == counts(events=[fade, lift])
