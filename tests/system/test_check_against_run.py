"""`skein check` gives the loss and delay that the run then has, or none."""

import pytest
from support.offline import SHELL
from support.program import VALID
from support.scenario import scenario

TOWN = {"name": "town", "count": 100, "lat": 47, "lon": 7, "radius": "500 km"}
DOWN = {"from": "gateway", "to": "town", "rate": "20 Mbit/s"}
FADE = {"at": "2 s", "until": "7 s", "node": "g", "rate": "2 Mbit/s"}
RING = {
    "shells": [{"name": "r", "altitude": "2000 km", "inclination": 0, "planes": 1, "per_plane": 12}],
    "gateway": {"antennas": 1},
    "gateways": [{"name": "g", "lat": 0, "lon": 0}],
    "terminals": [{"name": "town", "count": 1, "lat": 0, "lon": 180, "radius": "1 km"}],
    "terminal": {"down_rate": "1 Gbit/s"},
}
TIED = RING | {"isl": {"rate": "8 Mbit/s"}, "routing": {"metric": "hops", "equal_cost": True}}
ALONG = {
    "gateway": {"rate": "20 Mbit/s"},
    "pops": [{"name": "P", "lat": 45, "lon": 8}],
    "endpoints": [{"name": "a", "lat": 47, "lon": 7}, {"name": "v", "pop": "P"}],
    "traffic": [{"along": ["v", "a"], "busy": "30 %", "ground_delay": "10 ms"}],
}
HELD = {
    "time": {"dilation": 15},
    "handover": {"outage": "300 ms", "outage_every_slot": True, "during_outage": "hold"},
}
VILLAGE = TOWN | {"name": "village", "count": 3, "radius": "5 km"}
CHAT = {"terminals": [TOWN, VILLAGE], "traffic": [{"from": "town", "to": "village", "rate": "5 Mbit/s"}]}
CELL = {
    "terminals": [VILLAGE],
    "traffic": [DOWN | {"to": "village"}],
    "cells": [{"members": "village", "up_rate": "12 Mbit/s", "down_rate": "12 Mbit/s"}],
}
CELL_UP = CELL | {"traffic": [{"from": "village", "to": "gateway", "rate": "20 Mbit/s"}]}
FORESEEN = {
    "obstructions": {
        "terminals": [TOWN | {"obstructions": [{"azimuth": [270, 90]}]}],
        "time": {"dilation": 9},
    },
    "a fade": {"events": [FADE]},
    "a ramp": {"events": [{"at": "1 s", "node": "g", "loss": "80 %", "ramp": "6 s"}]},
    "a fade after the traffic": {"events": [FADE], "traffic": [DOWN | {"stop": "2 s"}]},
    "a table's rates": RING | {"isl": {"links": "links.csv"}},
    "held outages": HELD,
    "held outages that overflow": HELD
    | {"terminals": [TOWN | {"count": 1}], "terminal": {"queue": "300 kB"}},
    **{
        f"outages of {least} to {most} at both ends": CHAT
        | {
            "time": {"dilation": 15},
            "handover": {"outage": least, "outage_max": most, "outage_every_slot": True},
        }
        for least, most in [("300 ms", "300 ms"), ("50 ms", "600 ms")]
    },
    "a cell": CELL,
    "a cell with lossy uplinks": CELL_UP | {"terminal": {"up_loss": "30 %"}},
    "a cell behind a narrower gateway": CELL | {"gateway": {"antennas": 1, "rate": "10 Mbit/s"}},
    "a cell behind a wider gateway": CELL | {"gateway": {"antennas": 1, "rate": "16 Mbit/s"}},
    "a cell behind a lossy gateway": CELL | {"events": [{"at": "0 s", "node": "g", "loss": "75 %"}]},
    "load along a path": ALONG,
    "a flow that is split by packet": TIED | {"routing": TIED["routing"] | {"split": "packet"}},
    **{
        f"flows that draw their ways from seed {seed}": TIED
        | {"seed": seed, "traffic": [DOWN | {"rate": "6 Mbit/s"}] * 2}
        for seed in range(4)
    },
}


def town(**settings):
    usual = {
        "duration": "8 s",
        "time": {"dilation": 0},
        "shells": [SHELL],
        "gateways": [{"name": "g", "lat": 48, "lon": 8}],
        "terminals": [TOWN],
        "endpoints": [],
        "traffic": [DOWN],
    }
    return scenario(**usual | settings)


@pytest.mark.parametrize("what", FORESEEN)
def test_check_foresees(skein, what):
    rows = [f"{at},{at + 1},{rest}" for at in [0, 6] for rest in ["0 s,2 s,", "2 s,6 s,5 Mbit/s"]]
    (skein.folder / "links.csv").write_text("\n".join(["a,b,at,until,rate", *rows]))
    settings = town(**FORESEEN[what])
    foreseen = skein("check", skein.write(settings), "--json").json()["traffic"]
    run = skein.run(settings, "--offline", expect=VALID).summary["synthetic"]
    for fate in ["queue_full", "no_link"]:
        assert foreseen[fate] == pytest.approx(run[fate] / run["offered"], abs=0.025)
    assert foreseen["mean_delay_ns"] == pytest.approx(run["mean_delay_ns"], rel=0.1)


@pytest.mark.parametrize(
    "cause, settings",
    [
        ("a full managed queue", {"gateway": {"antennas": 1, "rate": "8 Mbit/s", "discipline": "dualpi2"}}),
        ("long turns in a full cell", CELL | {"terminals": [VILLAGE | {"count": 100}]}),
        ("long turns in a full cell", CELL_UP | HELD),
        ("users that back off", {"traffic": [{"from": "gateway", "to": "town", "model": "web"}]}),
        ("balancing by load", TIED | {"routing": {"balance": True}}),
        ("the controller's answers", {"routing": {"controller": "true"}}),
    ],
)
def test_check_gives_no_figure_that_only_a_run_can(skein, cause, settings):
    file = skein.write(town(**settings))
    traffic = skein("check", file, "--json").json()["traffic"]
    assert traffic["unforeseen"] == [cause] and traffic["mean_delay_ns"] is None
    assert (traffic["queue_full"] is None) == (
        cause not in ["a full managed queue", "long turns in a full cell"]
    )
    assert f"because of {cause}" in skein("check", file).stdout
