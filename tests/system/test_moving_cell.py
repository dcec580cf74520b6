"""An endpoint that follows a track shares a cell."""

import pytest
from support.offline import MS, satellites_of, send, stream, world
from support.program import FINISHED
from support.scenario import endpoint, scenario
from support.waiting import wait_until


def test_it_shares_the_rate_all_the_way_and_the_satellite_while_it_is_near(skein):
    # It passes 300 km after 0.4 s of the run.
    (skein.folder / "flight.csv").write_text("time_s,lat,lon,altitude_km\n0,47,7,11\n1600,36.2,7,11\n")
    settings = world(time={"dilation": 1000, "epoch": "20 ms"}, handover={"slot": "20 s", "policy": "spread"})
    settings["endpoints"].append({"name": "plane", "track": "flight.csv"})
    packets = stream("a", "v", MS, 1600 * MS) + stream("plane", "v", MS, 1600 * MS)
    alone = send(skein, settings, packets)
    cell = {"members": ["a", "plane"], "neighbours": 0, "up_rate": "10 Mbit/s", "down_rate": "10 Mbit/s"}
    result = send(skein, {**settings, "cells": [cell]}, packets, hosts=3)

    own, cells, taken = satellites_of(alone, "plane"), satellites_of(result), satellites_of(result, "plane")
    assert taken[:20] == cells[:20] != own[:20]
    assert taken[21:] == own[21:] != cells[21:]
    hops = [hop for hop in result.table("hops") if hop["from"] == "plane"]
    assert sum(hop["left_ns"] <= 1600 * MS for hop in hops) == pytest.approx(800, abs=2)
    delays = [row["delay_ns"] for row in result.table("links") if row["endpoint"] == "plane"]
    assert all(hop["delay_ns"] == delays[hop["epoch"]] for hop in hops)


def test_ping_waits_for_the_neighbours_of_a_car(skein):
    (skein.folder / "drive.csv").write_text("time_s,lat,lon\n0,51.5,0\n600,51.6,0.1\n")
    settings = scenario(
        duration="600 s",
        host_timeout="60 s",
        endpoints=[{"name": "car", "track": "drive.csv"}, endpoint("rome")],
        gateways=[{"name": "g", "lat": 50, "lon": 3}],
        cells=[{"members": "car", "up_rate": "1 Mbit/s", "down_rate": "1 Mbit/s", "queue": "2 s"}],
        traffic=[{"cell": "car", "busy": "500 %"}],
        apps=[{"on": "car", "start": "500 ms", "command": "ping -i 0.2 rome > pings; true"}],
    )
    run = skein.start_run(settings, "--hosts", 2)
    pings = skein.folder / "pings"
    wait_until(lambda: pings.exists() and pings.read_text().count("bytes from") >= 8, "eight answers")
    skein("stop")
    result = run.result()
    # Its own 84 B take 0.7 ms of the cell, and each neighbour's packet 9.6 ms.
    assert (
        max(row["wait_ns"] for row in result.packets if row["to"] == "car" and row["fate"] == "delivered")
        > MS
    )
    assert skein("replay", result.folder, "--json", expect=FINISHED).json()["identical"]
