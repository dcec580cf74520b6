"""A live change has the answer of the same event planned, however long a queue is."""

from marks import open_bug
from support.offline import MS, send, world


@open_bug("live-lift-after-a-skipped-turn")
def test_a_live_end_of_a_fade_saves_a_packet_that_had_its_turn_in_its_last_seconds(skein):
    def fates(**log):
        link, holding = {"up_rate": "2 Mbit/s", "queue": "1 s"}, {"outage": "50 ms", "during_outage": "hold"}
        settings = world(link, duration="60 s", handover=holding, **log)
        return [row["fate"] for row in send(skein, settings, [(999 * MS, "a", "v", 1500)] * 6).packets]

    fade = {"at": "1 s", "node": "a", "rate": "1 kbit/s"}
    lift = {"at": "59500 ms", "node": "a", "rate": "2 Mbit/s"}
    assert fates(events=[fade], changes=[{"known": "59500 ms", **lift}]) == fates(events=[fade, lift])
