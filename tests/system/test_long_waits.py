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


def planned_and_live(fade_to, lift_ms, subject):
    """A fade at 1 s, with its end as an event, and as a change that is known only just in time."""
    fade = {"at": "1 s", "rate": fade_to, **subject}
    lift = {"at": f"{lift_ms} ms", "rate": "2 Mbit/s", **subject}
    return {"events": [fade, lift]}, {"events": [fade], "changes": [{"known": f"{lift_ms - 500} ms", **lift}]}


# In the first, a packet's turn comes in its last seconds. In the others, one is half sent after its minute.
LATE_LIFTS = pytest.mark.parametrize(
    "fade_to, lift_ms", [("1 kbit/s", 59_500), ("2 kbit/s", 62_500), ("1 kbit/s", 66_000)]
)
SLOW_SKY = {"duration": "67 s", "time": {"dilation": 0, "epoch": "500 ms"}}
CELL = {"members": "a", "up_rate": "100 Mbit/s", "down_rate": "100 Mbit/s", "queue": "1 s"}


def burst_of_a(skein, log, packets=11, link=None, **settings):
    link = {"up_rate": "2 Mbit/s", "queue": "1 s", **(link or {})}
    settings = world(link, **{**SLOW_SKY, **settings}, **log)
    result = send(skein, settings, [(999 * MS, "a", "v", 1500)] * packets)
    return [(row["fate"], row["drop_rule"], row["due_ns"]) for row in result.packets]


@HANDOVERS
@LATE_LIFTS
@pytest.mark.parametrize("queue", [{}, {"link": {"discipline": "head_drop"}}, {"cells": [CELL]}], ids=str)
def test_a_packet_whose_turn_has_come_is_sent(skein, queue, fade_to, lift_ms, handover):
    logs = planned_and_live(fade_to, lift_ms, {"node": "a"})
    planned, live = (burst_of_a(skein, log, handover=handover, **queue) for log in logs)
    assert live == planned
    assert max(due for fate, _, due in planned if fate == "delivered") > lift_ms * MS


@HANDOVERS
@LATE_LIFTS
@pytest.mark.parametrize("ends", [("u", "gateway"), ("gateway", "u")], ids=["up", "down"])
def test_a_groups_packet_whose_turn_has_come_is_sent(skein, ends, fade_to, lift_ms, handover):
    def counts(log):
        # The link's rate changes once more under the packet that it is sending.
        log["events"].insert(1, {"at": f"{lift_ms - 1000} ms", "group": "u", "rate": "1100 bit/s"})
        traffic = {"from": ends[0], "to": ends[1], "rate": "8 Mbit/s", "size": "1500 B"}
        settings = world(
            **SLOW_SKY,
            terminal={"up_rate": "2 Mbit/s", "down_rate": "2 Mbit/s", "queue": "1 s"},
            terminals=[{"name": "u", "count": 2, "lat": 47, "lon": 7, "radius": "50 km"}],
            traffic=[{**traffic, "start": "900 ms", "stop": "1 s"}],
            handover={**handover, "slot": "1 s"},
            **log,
        )
        return skein.run(settings, "--offline").summary["synthetic"]

    planned, live = map(counts, planned_and_live(fade_to, lift_ms, {"group": "u"}))
    assert live == planned


@pytest.mark.parametrize("lifts", [False, True])
def test_a_packet_has_its_link_until_an_outage_would_hold_it_past_its_minute(skein, lifts):
    """The sixth packet is sent from 59 s on. An outage holds the link from 60 s to 62 s."""
    handover = {"outage": "2 s", "during_outage": "hold", "outage_every_slot": True, "slot": "60 s"}
    logs = planned_and_live("1 kbit/s", 59_500 if lifts else 60_500, {"node": "a"})
    planned, live = (burst_of_a(skein, log, 6, handover=handover, time={"epoch": "500 ms"}) for log in logs)
    assert live == planned
    assert [fate for fate, _, _ in planned[:5]] == ["delivered"] * 5
    assert planned[5][0] == "delivered" or not lifts
    assert lifts or planned[5] == ("queue_full", "wait_limit", 60_000 * MS)


@HANDOVERS
def test_a_packet_in_a_cell_is_dropped_after_a_minute(skein, handover):
    log = {"events": [{"at": "1 s", "node": "a", "rate": "1 kbit/s"}]}
    rows = burst_of_a(skein, log, 20, handover=handover, cells=[CELL])
    assert {row for row in rows if row[0] != "delivered"} == {("queue_full", "wait_limit", 60_999 * MS)}


@pytest.mark.parametrize("scenario_format, delivered", [(10, 10), (11, 11)])
def test_an_earlier_format_skips_a_packet_that_a_holding_link_would_not_send_in_time(
    skein, scenario_format, delivered
):
    log = {"events": [{"at": "1 s", "node": "a", "rate": "2 kbit/s"}]}
    rows = burst_of_a(skein, log, handover=HOLDING, format=scenario_format)
    assert [fate for fate, _, _ in rows].count("delivered") == delivered
