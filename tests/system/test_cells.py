"""Endpoints and synthetic neighbours that share a cell."""

import statistics

import pytest
from support.offline import MS, send, stream
from support.probes import run_with_probes
from support.program import FINISHED
from support.scenario import PLACES, endpoint, scenario

CALL = ("--rate", 100, "--bytes", 1000, "--seconds", 4)  # 0.8 Mbit/s each way.


def full_cell(**cell):
    """Five neighbours offer twice the cell's 10 Mbit/s each way, through a slot every second."""
    place = dict(zip(("lat", "lon"), PLACES["madrid"]))
    return scenario(
        duration="6 s",
        time={"dilation": 15},
        gateways=[{"name": "g", **place}],
        endpoints=[endpoint("madrid"), {"name": "server", "gateway": "g", "ground_delay": "5 ms"}],
        cells=[
            {"members": "madrid", "neighbours": 5, "up_rate": "10 Mbit/s", "down_rate": "10 Mbit/s", **cell}
        ],
        traffic=[{"cell": "madrid", "direction": way, "busy": "200 %"} for way in ("up", "down")],
    )


def call(skein, sharing, hosts=1, **record):
    """As CALL, from 0.5 s."""
    up, down = (
        stream(*ends, every=10 * MS, start=500 * MS, until=4500 * MS, bytes=1000)
        for ends in (("madrid", "server"), ("server", "madrid"))
    )
    return send(skein, {**full_cell(sharing=sharing), "record": {"hops": True, **record}}, up + down, hosts)


def each_way(result):
    return [[row for row in result.packets if row["from"] == sender] for sender in ("madrid", "server")]


@pytest.mark.parametrize("hosts", [1, 3])
def test_with_fair_shares_a_light_call_keeps_its_rate(skein, hosts):
    for rows in each_way(call(skein, "fair", hosts)):
        assert len(rows) == 400 and {row["fate"] for row in rows} == {"delivered"}
        assert statistics.median(row["wait_ns"] for row in rows) < 6e6


def test_with_fifo_it_loses_what_its_neighbours_do_and_the_cell_is_named(skein):
    result = call(skein, "fifo")
    for rows, way in zip(each_way(result), ("up", "down")):
        lost = [row for row in rows if row["fate"] != "delivered"]
        assert len(lost) / len(rows) == pytest.approx(0.5, abs=0.15)
        assert {(row["fate"], row["detail"], row["bucket"], row["bucket_to"]) for row in lost} == {
            ("queue_full", "cell", f"cell_{way}link", "madrid")
        }
        assert 45e6 < statistics.median(row["wait_ns"] for row in rows if row["fate"] == "delivered") < 53e6
        words = skein("explain", result.folder, lost[0]["id"]).stdout
        assert f"the {way}link queue that madrid shares with its cell" in " ".join(words.split())
    for hosts in (1, 3):
        replay = skein("replay", result.folder, "--hosts", hosts)
        assert "the model's, packet for packet" in replay.stdout


def test_buckets_and_links_show_the_cell(skein):
    result = call(skein, "fifo", buckets=True)
    for rows, way in zip(each_way(result), ("up", "down")):
        cell = [row for row in result.table("buckets") if row["bucket"] == f"cell_{way}link"]
        assert {(row["from"], row["bucket_to"], row["rate_bps"]) for row in cell} == {
            (rows[0]["from"], "madrid", 10_000_000)
        }
        assert sum(row["own_packets"] for row in cell) == len(rows)
        dropped = sum(row["queue_full"] for row in cell) / sum(row["packets"] for row in cell)
        assert dropped == pytest.approx(0.52, abs=0.03)
        assert 48e6 < max(row["backlog_ns"] for row in cell) < 56e6
        links = [row for row in result.table("links") if row["endpoint"] == "madrid"]
        assert len(links) == 60 and 40e6 < max(row[f"{way}_queue_ns"] for row in links) < 56e6


def carried_mbps(skein, way, members, sharing, **changes):
    """Over 5 s, for lone terminals with these settings that are each offered twice their cell's 10 Mbit/s."""
    names = [f"m{number}" for number in range(len(members))]
    place = dict(zip(("lat", "lon"), PLACES["madrid"]))
    ends = {"from": names, "to": "gateway"} if way == "up" else {"from": "gateway", "to": names}
    settings = {
        **full_cell(),
        "duration": "5 s",
        "terminals": [
            {"name": name, "count": 1, "radius": "1 km", "queue": "25 kB", **place, **own}
            for name, own in zip(names, members)
        ],
        "cells": [{"members": names, "up_rate": "10 Mbit/s", "down_rate": "10 Mbit/s", "sharing": sharing}],
        "traffic": [{**ends, "rate": f"{20 * len(names)} Mbit/s", "size": "1250 B"}],
        **changes,
    }
    return skein.run(settings, "--offline").summary["synthetic"]["delivered"] / 500


def outages(length, during):
    return {"handover": {"outage": length, "outage_every_slot": True, "during_outage": during}}


def slow(mbps):
    return {"up_rate": f"{mbps} Mbit/s", "down_rate": f"{mbps} Mbit/s"}


@pytest.mark.parametrize("way", ["up", "down"])
@pytest.mark.parametrize("sharing", ["fair", "fifo"])
@pytest.mark.parametrize(
    "members, expected",
    [
        ([outages("400 ms", "hold")] * 3, 10 * (5 - 4 * 0.4) / 5),
        ([outages("400 ms", "drop")] * 3, 10 * (5 - 4 * 0.4) / 5),
        ([outages("1 ms", "drop")], 10),
        ([outages("900 ms", "hold"), {}], 10),
        ([slow(1), {}], 10),
        ([slow(1), slow(2), slow(4)], 7),
    ],
)
def test_a_cell_serves_all_that_it_can_reach_and_no_more(skein, way, sharing, members, expected):
    """The last queues add up to 100 ms."""
    assert expected - 0.05 < carried_mbps(skein, way, members, sharing) < expected + 0.25


@pytest.mark.parametrize("way", ["up", "down"])
@pytest.mark.parametrize("queue", ["6 MB", "1 s", "200 packets"])
def test_a_held_outage_fills_the_members_own_queue_and_not_the_cells(skein, way, queue):
    settings = full_cell(neighbours=1)
    settings.update(outages("130 ms", "hold"), terminal={"queue": queue})
    settings["traffic"] = [{"cell": "madrid", "direction": way, "busy": "50 %"}]
    synthetic = skein.run(settings, "--offline").summary["synthetic"]
    assert synthetic["delivered"] == synthetic["offered"] > 2500


@pytest.mark.parametrize("sharing", ["fair", "fifo"])
def test_with_the_usual_queues_a_held_outage_loses_nothing_going_up(skein, sharing):
    settings = {**full_cell(neighbours=10, sharing=sharing), **outages("200 ms", "hold")}
    settings["traffic"] = [{"cell": "madrid", "direction": "up", "busy": "50 %", "size": "300 B"}]
    synthetic = skein.run(settings, "--offline").summary["synthetic"]
    assert synthetic["delivered"] == synthetic["offered"] > 12_000


@pytest.mark.parametrize("sharing", ["fair", "fifo"])
def test_held_outages_build_no_long_queue_coming_down(skein, sharing):
    """The cell can send for 4 s of the 6. What is left then is at most two queues of 50 ms."""
    settings = {**full_cell(sharing=sharing), **outages("400 ms", "hold")}
    settings["traffic"] = [{"cell": "madrid", "busy": "200 %", "size": "1250 B"}]
    assert 3950 <= skein.run(settings, "--offline").summary["synthetic"]["delivered"] <= 4150


def test_packets_that_outages_would_hold_for_ever_end_at_once(skein):
    settings = {**full_cell(), **outages("1500 ms", "hold")}
    result = skein.run(settings, "--offline")
    assert result.summary["synthetic"]["delivered"] == pytest.approx(2 * 10e6 / 9600, rel=0.05)
    assert result.summary["synthetic"]["no_link"] == 0


@pytest.mark.parametrize("sharing", ["fair", "fifo"])
def test_a_cell_carries_its_capacity_through_handovers_as_check_says(skein, sharing):
    settings = full_cell(sharing=sharing)
    synthetic = skein.run(settings, "--offline").summary["synthetic"]
    # Each way: 6 s, and the last queue.
    assert synthetic["delivered"] == pytest.approx(2 * 6.05 * 10e6 / 9600, rel=0.005)
    preview = skein("check", skein.write(settings), "--json").json()
    assert preview["traffic"]["queue_full"] == pytest.approx(0.5, abs=0.01)
    assert preview["cells"][0]["up"] == pytest.approx({"offered_bps": 20e6, "rate_bps": 10e6})


@pytest.mark.parametrize("sharing", ["fair", "fifo"])
@pytest.mark.parametrize("uplink", [{"access_delay": "20 ms"}, {"up_rate": "3 Mbit/s", "queue": "200 ms"}])
def test_packets_on_their_way_up_at_a_handover_add_nothing_to_the_rate(skein, sharing, uplink):
    """A frozen sky has the same packets, and no handover."""
    settings = {**full_cell(sharing=sharing), "terminal": uplink}
    settings["traffic"] = [{"cell": "madrid", "direction": "up", "busy": "200 %"}]
    frozen = skein.run({**settings, "time": {"dilation": 0}}, "--offline").summary["synthetic"]
    alone, split = (skein.run(settings, "--offline", "--hosts", n).summary["synthetic"] for n in (1, 4))
    assert alone == split
    assert alone["delivered"] == pytest.approx(frozen["delivered"], abs=10)


@pytest.mark.parametrize(
    "slow",
    [
        {"terminal": {"up_rate": "100 kbit/s", "up_rate_max": "50 Mbit/s"}},
        {"events": [{"at": 0, "group": "cell0", "up_rate": "1 Mbit/s"}]},
    ],
)
def test_check_fills_a_cell_at_the_rates_that_its_members_have(skein, slow):
    settings = {**full_cell(sharing="fifo"), **slow}
    settings["traffic"] = [{"cell": "madrid", "direction": "up", "busy": "200 %"}]
    synthetic = skein.run(settings, "--offline").summary["synthetic"]
    preview = skein("check", skein.write(settings), "--json").json()["traffic"]
    assert preview["queue_full"] == pytest.approx(synthetic["queue_full"] / synthetic["offered"], abs=0.02)


def test_a_cell_with_no_synthetic_traffic_keeps_its_rate_from_host_to_host(skein):
    settings = full_cell(neighbours=0, up_rate="400 kbit/s")
    settings.update(traffic=[], terminal={"access_delay": "200 ms"})
    options = ("--hosts", 4, "--sync", "exact")
    ends = ["madrid", "server"]
    result = run_with_probes(skein, settings, ends, ends, *options, probe_options=CALL).result
    due = [row for row in each_way(result)[0] if row["fate"] == "delivered"]
    span_s = (max(row["due_ns"] for row in due) - min(row["due_ns"] for row in due)) / 1e9
    assert 8 * sum(row["bytes"] for row in due) / span_s == pytest.approx(400e3, rel=0.03)
    assert skein("replay", result.folder, "--json", "--hosts", 1, expect=FINISHED).json()["identical"]


def test_a_range_gives_each_slot_its_own_rate(skein):
    settings = full_cell(down_rate=["2 Mbit/s", "10 Mbit/s"], sharing="fifo")
    settings["traffic"] = [{"cell": "madrid", "busy": "400 %"}]
    rates = []
    for seed in range(1, 5):
        summary = skein.run({**settings, "seed": seed}, "--offline").summary
        rates.append(summary["synthetic"]["delivered"] * 9600 / 6.05)
    assert all(3e6 < rate < 9e6 for rate in rates) and max(rates) - min(rates) > 0.2e6


def test_a_path_is_no_faster_than_its_cell(skein):
    file = skein.write(full_cell(up_rate="3 Mbit/s"))
    for ends, rate in ((("madrid", "server"), "3000000"), (("server", "madrid"), "10000000")):
        rows = skein("path", file, *ends, "--format", "rate").stdout.split()[1:]
        assert {row.split(",")[2] for row in rows} == {rate}


def test_members_share_a_satellite_and_follow_one_that_is_handed_over(skein):
    settings = full_cell()
    settings["endpoints"].append({"name": "toledo", "lat": 39.0, "lon": -4.0})

    def satellites(**changes):
        links = skein.run({**settings, **changes}, "--offline").table("links")
        return [
            [row["satellite"] for row in links if row["endpoint"] == name] for name in ("madrid", "toledo")
        ]

    first, second = satellites()
    apart = next(epoch for epoch, pair in enumerate(zip(first, second)) if pair[0] != pair[1])
    settings["cells"][0]["members"] = ["madrid", "toledo"]
    assert satellites() == [first, first]
    event = {"at": f"{apart * 100} ms", "node": "toledo", "handover_to": second[apart]}
    assert [choices[apart] for choices in satellites(events=[event])] == [second[apart]] * 2


def test_members_far_apart_share_a_satellite_whenever_one_serves_both(skein):
    """With `spread`, each often picks one that is out of the other's reach."""
    settings = scenario(
        duration="20 s",
        time={"dilation": 150},
        handover={"policy": "spread"},
        endpoints=[{"name": "a", "lat": 10, "lon": 0}, {"name": "b", "lat": 12.6, "lon": 0}],
        cells=[{"members": ["a", "b"], "neighbours": 0, "up_rate": "1 Mbit/s", "down_rate": "1 Mbit/s"}],
    )
    links = skein.run(settings, "--offline").table("links")
    first, second = ([row["satellite"] for row in links if row["endpoint"] == name] for name in "ab")
    assert first == second and len(set(first)) > 50


@pytest.mark.parametrize(
    "cell, words",
    [
        ({"members": "server"}, "is a server"),
        ({"members": "nobody"}, "neither an endpoint nor a group"),
        ({"members": ["madrid", "madrid"]}, "in a cell already"),
        ({"members": ["madrid", "rome"]}, "too far to share a satellite"),
        ({"neighbours": 0}, "no synthetic terminals"),
        ({"neighbours": 1000}, "past the limit of 1000"),
    ],
)
def test_a_cell_that_cannot_be_is_refused(skein, cell, words):
    settings = full_cell(**cell)
    settings["endpoints"].append(endpoint("rome"))
    assert words in skein("check", skein.write(settings), expect=2).stderr
