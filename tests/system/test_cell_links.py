"""A cell's members have the links that they would have alone, and its queue follows its rate."""

import pytest
from support.offline import MS, send, world

VAST = {"neighbours": 0, "up_rate": "100 Gbit/s", "down_rate": "100 Gbit/s"}
# It starts at apogee, 1,430 km up. Half an orbit later it is at 410 km, over 113 degrees west.
ECCENTRIC = """OVAL
1 40000U 14001A   26001.00000000  .00000000  00000-0  00000-0 0  9999
2 40000   0.1000   0.0000 0700000   0.0000 180.0000 13.90000000    17
"""


def first_hop_ns(skein, settings, sent):
    hops = send(skein, settings, [(sent, "a", "v", 100)]).table("hops")
    return next(hop["delay_ns"] for hop in hops if hop["from"] == "a")


def test_a_satellite_that_sinks_is_as_near_to_a_cell(skein):
    (skein.folder / "oval.tle").write_text(ECCENTRIC)
    settings = world(
        {"lat": 0, "lon": -113.4},
        duration="3200 ms",
        time={"dilation": 1000, "epoch": "10 ms"},
        handover={"slot": "20 s"},
        shells=[{"name": "s", "elements": "oval.tle", "isl": "none"}],
        gateways=[{"name": "g", "lat": 0, "lon": -113}],
    )
    alone = first_hop_ns(skein, settings, 3100 * MS)
    assert alone < 2 * MS
    assert first_hop_ns(skein, {**settings, "cells": [{"members": "a", **VAST}]}, 3100 * MS) == alone


@pytest.mark.parametrize("ends", ["av", "va"], ids=["up", "down"])
def test_a_backlog_is_sent_at_each_slots_rate(skein, ends):
    rates = dict.fromkeys(("up_rate", "down_rate"), ("1 Mbit/s", "20 Mbit/s"))
    settings = world(
        {"queue": "4000 packets"},
        time={"dilation": 1, "epoch": "100 ms"},
        handover={"slot": "200 ms"},
        cells=[{"members": "a", "neighbours": 0, "queue": "30 s", **rates}],
        record={"hops": True, "buckets": True},
    )
    result = send(skein, settings, [(sent, *ends, 1250) for sent in range(0, 700 * MS, MS // 4)])
    left = [hop["left_ns"] for hop in result.table("hops") if "a" in (hop["from"], hop["to"])]
    bucket = "cell_uplink" if ends == "av" else "cell_downlink"
    rows = [row for row in result.table("buckets") if row["bucket"] == bucket and row["time_ns"] > 0]
    assert len({row["rate_bps"] for row in rows}) > 3
    for row in rows:
        sent = sum(0 <= time - row["time_ns"] < 100 * MS for time in left)
        assert sent == pytest.approx(row["rate_bps"] / 100_000, abs=2)
