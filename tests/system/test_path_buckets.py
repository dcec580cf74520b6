"""buckets.csv and its plots: the load, backlog and drops of the buckets that real packets use."""

import pytest
from support.offline import EPOCH, MS, send, stream, world
from support.program import FINISHED
from support.scenario import PLACES, endpoint, scenario
from test_queues_at_link_changes import flood

LAT, LON = PLACES["madrid"]
PINGS = stream("server", "madrid", every=20 * MS, until=3000 * MS, bytes=84)


def crowded_antenna(**settings):
    """A crowd at one place offers its gateway's antenna 2 Mbit/s. From 1 s to 2 s that carries only 1."""
    return scenario(
        time={"dilation": 0},
        gateways=[{"name": "g", "lat": LAT + 1, "lon": LON}],
        gateway={"rate": "10 Mbit/s", "queue": "30 ms", "antennas": 1},
        endpoints=[endpoint("madrid"), {"name": "server", "gateway": "g"}],
        terminals=[{"name": "crowd", "count": 50, "lat": LAT, "lon": LON, "radius": "0 km"}],
        traffic=[{"from": "gateway", "to": "crowd", "rate": "2 Mbit/s", "size": "100 B"}],
        events=[{"at": "1 s", "until": "2 s", "node": "g", "rate": "1 Mbit/s"}],
        apps=[{"on": "server", "command": "ping -q -i 0.02 madrid"}],
        **settings,
    )


def load_of(rows):
    return sum(8e9 * row["bytes"] for row in rows) / sum(row["rate_bps"] * row["span_ns"] for row in rows)


def test_a_crowded_antenna_shows_its_load_backlog_and_drops_on_any_number_of_hosts(skein):
    result = skein.run(crowded_antenna(record={"buckets": True}), "--hosts", 3, "--sync", "exact")
    rows = result.table("buckets")
    kinds = {(row["from"], row["bucket"]) for row in rows}
    assert {("server", "gateway_uplink"), ("server", "satellite"), ("madrid", "gateway_downlink")} <= kinds
    antenna = [row for row in rows if row["bucket"] == "gateway_uplink"]
    faded = [row for row in antenna if 1.1e9 <= row["time_ns"] < 2e9]
    clear = [row for row in antenna if row["time_ns"] >= 2.1e9]
    assert len(faded) == len(clear) == 9
    assert load_of(faded) == pytest.approx(2, rel=0.1) and load_of(clear) == pytest.approx(0.2, rel=0.1)
    assert all(30e6 <= row["backlog_ns"] < 32e6 for row in faded)
    assert all(row["backlog_ns"] < 2e6 and row["queue_full"] == 0 for row in clear)
    (gateway,) = (row for row in result.table("nodes") if row["node"] == "g")
    assert sum(row["queue_full"] for row in antenna) == gateway["queue_full"] > 1000
    assert sum(row["own_packets"] for row in clear) > 10

    # Watching changes no packet's fate, and a replay measures the same.
    for watched in ("false", "true"):
        again = skein.folder / f"again-{watched}"
        options = ("--json", "--hosts", 1, "--set", f"record.buckets={watched}", "--out", again)
        assert skein("replay", result.folder, *options, expect=FINISHED).json()["identical"]
        assert (again / "buckets.csv").exists() == (watched == "true")
    assert (again / "buckets.csv").read_text() == (result.folder / "buckets.csv").read_text()


def test_the_report_plots_them_only_if_they_were_recorded(skein, browser):
    titles = ["Load in the sky", "Backlog in the sky", "Drops in the sky"]
    for watched in (True, False):
        result = send(skein, crowded_antenna(record={"buckets": watched}), PINGS)
        browser.open((result.folder / "report.html").as_uri())
        plots = browser.text("#pair-plots")
        assert [title in plots for title in titles] == [watched] * 3
        assert ("gateway uplink" in plots) == watched


def test_recording_hops_does_not_watch_buckets(skein):
    result = send(skein, crowded_antenna(record={"hops": True}), PINGS)
    assert result.table("hops") and not (result.folder / "buckets.csv").exists()


@pytest.mark.parametrize("in_cell", [False, True])
@pytest.mark.parametrize("discipline", ["tail_drop", "head_drop"])
def test_an_endpoints_own_links_have_rows(skein, discipline, in_cell):
    own = {"up_rate": "10 Mbit/s", "down_rate": "5 Mbit/s", "queue": "30 ms", "discipline": discipline}
    cell = {"members": "a", "neighbours": 0, "up_rate": "1 Gbit/s", "down_rate": "1 Gbit/s"}
    settings = world(own, record={"buckets": True}, **({"cells": [cell]} if in_cell else {}))
    packets = flood("a", "v") + flood("v", "a")
    result = send(skein, settings, packets)
    for bucket, sender, load in (("uplink", "a", 2), ("downlink", "v", 4)):
        rows = [row for row in result.table("buckets") if row["bucket"] == bucket]
        assert {row["from"] for row in rows} == {sender}
        assert [row["time_ns"] // EPOCH for row in rows] == list(range(80))
        assert sum(row["packets"] for row in rows) == len(packets) // 2
        dropped = sum(row["bucket"] == bucket for row in result.packets)
        assert sum(row["queue_full"] for row in rows) == dropped > 900
        assert all(row["queue_full"] <= row["packets"] for row in rows)
        assert load_of(rows[5:45]) == pytest.approx(load, rel=0.01)
        longest = 30e6 if discipline == "tail_drop" else 30e6 / load
        assert all(row["backlog_ns"] == pytest.approx(longest, abs=3e6) for row in rows[5:45])
    assert send(skein, settings, packets, hosts=3).table("buckets") == result.table("buckets")


@pytest.mark.parametrize("in_cell", [False, True])
def test_the_epoch_that_a_run_ends_within_has_rows(skein, in_cell):
    cell = {"members": "a", "neighbours": 0, "up_rate": "1 Gbit/s", "down_rate": "1 Gbit/s"}
    settings = world(
        {"up_rate": "1 Mbit/s", "queue": "200 ms"},
        duration="10 s",
        time={"dilation": 0, "epoch": "3 s"},
        record={"buckets": True},
        cells=[cell] * in_cell,
    )
    packets = stream("a", "v", 5 * MS, 10_000 * MS)
    result = send(skein, settings, packets)
    rows = result.table("buckets")
    assert sum(row["queue_full"] for row in rows) == result.summary["real"]["queue_full"]
    last = {(row["bucket"], row["span_ns"]) for row in rows if row["time_ns"] >= 9000 * MS}
    assert last == {(row["bucket"], 1000 * MS) for row in rows}
    assert send(skein, settings, packets, hosts=3).table("buckets") == rows
