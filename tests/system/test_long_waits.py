"""A packet that is to wait over a minute stays queued until then, so a live change can still save it."""

import pytest
from support.offline import MS, send, stream, world

HOLDING = {"outage": "50 ms", "during_outage": "hold"}
HANDOVERS = pytest.mark.parametrize("handover", [{}, HOLDING], ids=["plain", "holding"])
FADE = {"at": "1 s", "rate": "10 kbit/s"}
LIFT = {"at": "2 s", "rate": "2 Mbit/s"}


def logs(subject):
    """The fade and its end as events; with the end live; and with both live."""
    fade, lift = {**FADE, **subject}, {**LIFT, **subject}
    live_lift = {"known": "1600 ms", **lift}
    return (
        {"events": [fade, lift]},
        {"events": [fade], "changes": [live_lift]},
        {"changes": [{"known": "600 ms", **fade}, live_lift]},
    )


@HANDOVERS
@pytest.mark.parametrize("ends", [("u", "gateway"), ("gateway", "u")], ids=["up", "down"])
def test_a_live_end_of_a_fade_that_made_a_groups_queue_last_over_a_minute(skein, ends, handover):
    def counts(hosts, log):
        settings = world(
            duration="3 s",
            terminal={"up_rate": "2 Mbit/s", "down_rate": "2 Mbit/s", "queue": "1 s"},
            terminals=[{"name": "u", "count": 2, "lat": 47, "lon": 7, "radius": "50 km"}],
            traffic=[{"from": ends[0], "to": ends[1], "rate": "12 Mbit/s"}],
            handover=handover,
            **log,
        )
        return skein.run(settings, "--offline", "--hosts", hosts).summary["synthetic"]

    planned, *live = map(counts, (1, 1, 2), logs({"group": "u"}))
    assert live == [planned] * 2


@HANDOVERS
@pytest.mark.parametrize("pair", ["av", "va"])
def test_a_live_end_of_a_fade_that_made_an_endpoints_queue_last_over_a_minute(skein, pair, handover):
    def fates(log):
        link = {"up_rate": "2 Mbit/s", "down_rate": "2 Mbit/s", "queue": "1 s"}
        settings = world(link, duration="3 s", handover=handover, **log)
        result = send(skein, settings, stream(*pair, 2 * MS, 3000 * MS))
        return [(row["fate"], row["due_ns"], row["drop_rule"]) for row in result.packets]

    planned, *live = map(fates, logs({"node": "a"}))
    assert live == [planned] * 2


@pytest.mark.parametrize("scenario_format, dropped_s", [(9, 0), (10, 60)])
def test_a_packet_that_waits_too_long_is_dropped_after_a_minute(skein, scenario_format, dropped_s):
    link, fade = {"up_rate": "2 Mbit/s", "queue": "1 s"}, {**FADE, "node": "a"}
    settings = world(link, duration="2 s", events=[fade], format=scenario_format)
    result = send(skein, settings, [(900 * MS, "a", "v", 1250)] * 150)
    dropped = {(row["drop_rule"], row["due_ns"]) for row in result.packets if row["fate"] != "delivered"}
    assert dropped == {("wait_limit", (900 + 1000 * dropped_s) * MS)}
