"""Crowds of synthetic terminals behind full cells and satellites."""

import pytest
from support.scenario import scenario

SKY = [{"name": "s", "altitude": "1100 km", "inclination": 60, "planes": 20, "per_plane": 20}]
HOME = {"lat": 50, "lon": 0}
GATEWAYS = [{"name": "g", "lat": 49, "lon": 2}]
USERS = [{"name": "users", "count": 10, "radius": "5 km", **HOME}]

# It starts at apogee, 1,430 km up, and is at about 410 km after 3,100 s.
ECCENTRIC = """\
CUBE
1 40000U 14001A   26001.00000000  .00000000  00000-0  00000-0 0  9999
2 40000   0.1000   0.0000 0700000   0.0000 180.0000 13.90000000    17
"""


def with_users(**settings):
    return scenario(**{"shells": SKY, "gateways": GATEWAYS, "terminals": USERS, "endpoints": [], **settings})


def run_offline(skein, settings):
    return skein.run(settings, "--offline", "--workers", 1, expect=None, timeout=60).summary


def test_a_satellites_backlog_comes_down_though_it_outlasts_a_slot(skein):
    """The terminals lose their satellite at 8 s, so that the run ends."""
    summary = run_offline(
        skein,
        with_users(
            duration="1 s",
            handover={
                "slot": "300 ms",
                "policy": "sticky",
                "outage": "10 ms",
                "outage_every_slot": True,
                "during_outage": "hold",
            },
            satellite={"rate": "10 Mbit/s", "queue": "500 ms"},
            traffic=[{"from": "gateway", "to": "users", "rate": "20 Mbit/s"}],
            events=[{"at": "8 s", "group": "users", "down": True}],
        ),
    )
    assert summary["synthetic"]["no_link"] == 0


def test_check_foresees_the_wait_in_a_full_cells_uplink(skein):
    settings = with_users(
        duration="20 s",
        terminal={"up_queue": "200 packets"},
        cells=[{"members": "users", "up_rate": "20 Mbit/s", "down_rate": "20 Mbit/s"}],
        traffic=[{"from": "users", "to": "gateway", "rate": "40 Mbit/s"}],
    )
    foreseen = skein("check", skein.write(settings), "--json").json()["traffic"]["mean_delay_ns"]
    assert foreseen == pytest.approx(run_offline(skein, settings)["synthetic"]["mean_delay_ns"], rel=0.5)


def test_the_drain_waits_for_a_cell_whose_packets_are_all_lost(skein):
    summary = run_offline(
        skein,
        with_users(
            duration="1 s",
            terminal={"up_queue": "1000 packets", "up_loss": "100 %"},
            cells=[{"members": "users", "up_rate": "1 Mbit/s", "down_rate": "1 Mbit/s"}],
            traffic=[{"from": "users", "to": "gateway", "rate": "50 Mbit/s"}],
        ),
    )
    assert summary["synthetic"]["host_lost"] == summary["pool"]["leaked"] == 0


def test_an_idle_cell_adds_no_delay_at_perigee(skein):
    (skein.folder / "cube.tle").write_text(ECCENTRIC)
    settings = scenario(
        duration="3200 ms",
        time={"dilation": 1000, "epoch": "10 ms"},
        handover={"slot": "20 s"},
        shells=[{"name": "s", "elements": "cube.tle", "isl": "none"}],
        endpoints=[],
        terminal={"min_elevation": 5},
        terminals=[{"name": "users", "count": 2, "lat": 0, "lon": -113.4, "radius": "10 km"}],
        traffic=[{"from": "users", "to": "users", "rate": "5 Mbit/s", "start": "3080 ms", "stop": "3120 ms"}],
    )
    cells = [{"members": "users", "up_rate": "100 Gbit/s", "down_rate": "100 Gbit/s"}]
    alone, in_cell = (
        run_offline(skein, each)["synthetic"]["mean_delay_ns"]
        for each in (settings, {**settings, "cells": cells})
    )
    assert in_cell == pytest.approx(alone, abs=100_000)
