"""A cell keeps packets no longer than its `queue`, and its tables give the waits that they really had."""

import pytest
from support.offline import MS, send, world

DURATION = 3000 * MS
WAYS = pytest.mark.parametrize("way, ends", [("down", "va"), ("up", "av")])


def busy_cell(way, busy, own=None, **settings):
    return world(
        own,
        duration=f"{DURATION} ns",
        cells=[{"members": "a", "up_rate": "20 Mbit/s", "down_rate": "20 Mbit/s", "queue": "50 ms"}],
        traffic=[{"cell": "a", "direction": way, "busy": busy}],
        record={"hops": True, "buckets": True},
        **settings,
    )


def flood(ends):
    """15 Mbit/s."""
    return [(sent, *ends, 1200) for sent in range(0, DURATION - 500 * MS, 640_000)]


def stays(result):
    """When each packet that crossed a's link came to it, and left."""
    hops = result.table("hops")
    return [(hop["arrived_ns"], hop["left_ns"]) for hop in hops if "a" in (hop["from"], hop["to"])]


def backlogs(result, way):
    return {row["time_ns"]: row[f"{way}_queue_ns"] for row in result.table("links") if row["endpoint"] == "a"}


@WAYS
@pytest.mark.parametrize("discipline", ["tail_drop", "head_drop"])
def test_no_packet_waits_longer_than_a_fair_cells_queue(skein, way, ends, discipline):
    own = {"discipline": discipline, "up_queue": "20 ms"}
    result = send(skein, busy_cell(way, "80 %", own), flood(ends), hosts=2)
    longest = max(left - came for came, left in stays(result))
    assert 45 * MS < longest < 52 * MS
    rows = [row for row in result.table("buckets") if row["bucket"] == f"cell_{way}link"]
    assert 45 * MS < max(row["backlog_ns"] for row in rows) < 65 * MS


@WAYS
def test_a_members_backlog_is_as_long_as_its_packets_wait(skein, way, ends):
    handover = {"slot": "500 ms", "outage": "150 ms", "outage_every_slot": True, "during_outage": "hold"}
    settings = busy_cell(
        way, "50 %", {"queue": "300 packets"}, handover=handover, time={"dilation": 1, "epoch": "20 ms"}
    )
    result = send(skein, settings, flood(ends))
    crossed = stays(result)
    assert max(backlogs(result, way).values()) > 150 * MS
    for time, backlog in backlogs(result, way).items():
        last = max((left for came, left in crossed if came < time), default=0)
        assert backlog == pytest.approx(max(last - time, 0), abs=20 * MS), time


@pytest.mark.parametrize("own_kbps, cell_kbps", [(100, 10_000), (10_000, 100)])
def test_the_packet_that_is_being_sent_is_part_of_the_backlog(skein, own_kbps, cell_kbps):
    cell = {"members": "a", "neighbours": 0, "up_rate": f"{cell_kbps} kbit/s", "down_rate": "1 Gbit/s"}
    settings = world(
        {"up_rate": f"{own_kbps} kbit/s"},
        cells=[cell],
        time={"dilation": 1, "epoch": "100 ms"},
        handover={"slot": "200 ms"},
    )
    result = send(skein, settings, [(190 * MS, "a", "v", 1000)])
    assert backlogs(result, "up")[200 * MS] == pytest.approx(70 * MS, abs=MS)


def test_a_drop_counts_in_the_row_of_the_epoch_in_which_the_packet_came(skein):
    cell = {"members": "a", "neighbours": 0, "up_rate": "1 Gbit/s", "down_rate": "1 Mbit/s"}
    settings = world({"discipline": "head_drop"}, cells=[cell], record={"buckets": True})
    small = [(105 * MS + number, "v", "a", 100) for number in range(60)]
    large = [(sent * MS, "v", "a", 1500) for sent in (121, 122, 123)]
    result = send(skein, settings, small + large)
    dropped = [row for row in result.packets if row["bucket"] == "cell_downlink"]
    assert len(dropped) > 3 and {row["bytes"] for row in dropped} == {100}
    rows = [row for row in result.table("buckets") if row["bucket"] == "cell_downlink" and row["packets"]]
    assert [(row["packets"], row["queue_full"]) for row in rows] == [(60, len(dropped)), (3, 0)]


@WAYS
@pytest.mark.parametrize("offered_kbps", [80, 240])
def test_small_packets_get_their_share_though_a_round_outlasts_the_cells_queue(
    skein, way, ends, offered_kbps
):
    """101 members share 10 Mbit/s, and a round takes about 100 ms."""
    settings = world(
        duration="8 s",
        cells=[{"members": "a", "neighbours": 100, "up_rate": "10 Mbit/s", "down_rate": "10 Mbit/s"}],
        traffic=[{"cell": "a", "direction": way, "busy": "300 %"}],
    )
    result = send(
        skein, settings, [(sent, *ends, 100) for sent in range(0, 8000 * MS, 800 * MS // offered_kbps)]
    )
    got_kbps = sum(0.8 for _, left in stays(result) if 1000 * MS <= left < 8000 * MS) / 7
    assert got_kbps == pytest.approx(min(offered_kbps, 99), rel=0.05)


@WAYS
def test_small_packets_within_their_share_pass_among_many_members(skein, way, ends):
    """401 members share 10 Mbit/s, so each has 25 kbit/s, and its part of the cell's queue is 156 B."""
    settings = world(
        duration="8 s",
        cells=[{"members": "a", "neighbours": 400, "up_rate": "10 Mbit/s", "down_rate": "10 Mbit/s"}],
        traffic=[{"cell": "a", "direction": way, "busy": "300 %"}],
    )
    result = send(skein, settings, [(sent, *ends, 100) for sent in range(0, 8000 * MS, 40 * MS)])
    got_kbps = sum(0.8 for _, left in stays(result) if 1000 * MS <= left < 8000 * MS) / 7
    assert got_kbps == pytest.approx(20, rel=0.1)
