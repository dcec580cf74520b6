"""A catalogue's sky is the same whether `time.offset` or `time.dilation` reaches it."""

import math
import random

import pytest
from support.program import BAD_INPUT
from support.scenario import scenario

HEADINGS = (
    "NORAD_CAT_ID,EPOCH,MEAN_MOTION,ECCENTRICITY,INCLINATION,"
    "RA_OF_ASC_NODE,ARG_OF_PERICENTER,MEAN_ANOMALY,BSTAR"
)
STEADY = (1, 14.0, 0.001, 0, 0, 0)
SINKING = (2, 15.9, 0.012, 40, 200, 0.004)


def sky(skein, objects, **settings):
    """Each object is its number, revolutions a day, eccentricity, node, anomaly and drag."""
    rows = [
        f"{number},2026-01-01T00:00:00.000000,{turns:.8f},{oval},53,{node},0,{anomaly},{drag}"
        for number, turns, oval, node, anomaly, drag in objects
    ]
    (skein.folder / "sky.csv").write_text("\n".join([HEADINGS, *rows]) + "\n")
    return scenario(shells=[{"name": "s", "elements": "sky.csv"}], endpoints=[], **settings)


def preview(skein, start_minutes, minutes):
    time = {"offset": f"{start_minutes} min", "dilation": 60, "epoch": "1 s"}
    settings = sky(skein, [STEADY, SINKING], time=time, handover={"slot": "1 min"}, duration=f"{minutes} s")
    return skein("check", skein.write(settings), "--json").json()


def first_minute_down(skein):
    flying, down = 0, 60 * 24 * 13
    while down - flying > 1:
        middle = (flying + down) // 2
        flying, down = (flying, middle) if preview(skein, middle, 1)["left_out"] else (middle, down)
    return down


def test_an_object_that_has_decayed_stays_down_and_a_run_that_sees_it_is_warned(skein):
    down = first_minute_down(skein)
    for later in range(0, 200, 13):
        assert [gone["reason"] for gone in preview(skein, down + later, 1)["left_out"]] == ["decayed"]
        assert any("decay" in warning for warning in preview(skein, down - 5, 6 + later)["warnings"])
    assert not preview(skein, down - 300, 298)["warnings"]


def drifting(skein, **settings):
    draw = random.Random(7)

    def turns():
        return math.sqrt(398600.8 / (7480 + draw.uniform(-8, 8)) ** 3) * 86400 / (2 * math.pi)

    objects = [(100 + n, turns(), 0.0001, n // 15 * 24, n % 15 * 24 + n // 15, 0) for n in range(225)]
    return sky(
        skein,
        objects,
        terminal={"min_elevation": 10},
        terminals=[{"name": "u", "count": 200, "lat_range": [-45, 45]}],
        **settings,
    )


@pytest.mark.parametrize("hosts", [1, 2])
def test_links_follow_the_satellites_as_they_drift(skein, hosts):
    def lost(offset_s, start_ms):
        settings = drifting(
            skein,
            time={"offset": f"{offset_s} s", "dilation": 100_000, "epoch": "1 ms"},
            handover={"slot": "100 s"},
            duration=f"{start_ms + 100} ms",
            traffic=[{"from": "u", "to": "u", "rate": "200 Mbit/s", "start": f"{start_ms} ms"}],
        )
        counts = skein.run(settings, "--offline", "--hosts", hosts).summary["synthetic"]
        return counts["no_link"] / counts["offered"]

    reached_at_once = lost(900_000, 0)
    assert reached_at_once < 0.5
    assert lost(0, 9000) == pytest.approx(reached_at_once, abs=0.04)


def test_an_event_may_name_satellites_that_become_partners_later(skein):
    events = [{"at": "0 s", "link": ["s/100", "s/212"], "down": True}]
    skein("check", skein.write(drifting(skein, events=events)), expect=BAD_INPUT)
    skein("check", skein.write(drifting(skein, events=events, time={"dilation": 3600})))


def test_a_pair_that_joins_the_grid_after_its_row_has_the_usual_rate(skein):
    def links(**isl):
        time = {"dilation": 100_000, "epoch": "10 ms"}
        settings = drifting(skein, time=time, handover={"slot": "1000 s"}, duration="3 s", isl=isl)
        settings |= {"record": {"loads": True}, "traffic": [{"from": "u", "to": "u", "rate": "20 Mbit/s"}]}
        return [row for row in skein.run(settings, "--offline").table("loads") if row["rate_bps"]]

    usual = links()
    first, last = ({(row["from"], row["to"]) for row in usual if row["time_ns"] == ns} for ns in (0, 2e9))
    rows = [f"{a},{b},10 ms,1 Mbit/s" for a, b in last - first if b and a < b]
    (skein.folder / "links.csv").write_text("\n".join(["a,b,until,rate", *rows]))
    assert {row["rate_bps"] for row in links(links="links.csv")} == {row["rate_bps"] for row in usual}
