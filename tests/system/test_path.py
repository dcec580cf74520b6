"""`skein path`: its figures, its formats, and its reasons when there is no path."""

import collections
import csv
import io

import pytest
from support.geometry import light_time_s
from support.scenario import PLACES, SHELL, background_load, endpoint, scenario

BAD_INPUT = 2
GATEWAYS = [{"name": f"near {name}", "lat": lat + 1, "lon": lon} for name, (lat, lon) in PLACES.items()]


def path_rows(skein, settings, *arguments):
    ends = arguments or ("london", "new-york")
    return list(csv.DictReader(io.StringIO(skein("path", skein.write(settings), *ends).stdout)))


def test_delay_is_lights_time_along_the_shortest_path(skein):
    rows = path_rows(skein, scenario())
    assert [int(row["time_ns"]) for row in rows] == list(range(0, 3_000_000_000, 100_000_000))
    assert int(rows[0]["delay_ns"]) == pytest.approx(light_time_s("london", "new-york") * 1e9, abs=20_000)
    first, *satellites, last = rows[0]["path"].split(">")
    assert (first, last) == ("london", "new-york")
    assert satellites and all(name.startswith("s/") for name in satellites)


def test_fixed_delays_are_added(skein):
    def delay(ground_delay, access_delay):
        server = {"name": "server", "gateway": "near chicago", "ground_delay": ground_delay}
        settings = scenario(
            gateways=[GATEWAYS[5]], endpoints=[endpoint("london", access_delay=access_delay), server]
        )
        row = path_rows(skein, settings, "london", "server")[0]
        assert row["path"].endswith(">near chicago>server")
        return int(row["delay_ns"])

    assert delay("6 ms", "7 ms") - delay("1 ms", "0 ms") == 12_000_000


def test_a_step_picks_rows_of_the_whole_list(skein):
    settings = scenario(duration="10 min", handover={"policy": "sticky"})
    rows = path_rows(skein, settings, "london", "new-york", "--step", "40.1 s")
    assert len(rows) == 15 and rows == path_rows(skein, settings)[::401]
    assert path_rows(skein, settings, "london", "new-york", "--step", "1000 h") == rows[:1]


@pytest.mark.parametrize(
    "options, reason",
    [
        (["--step", "10"], "is not a time"),
        (["--step", "0 s"], "not a multiple of time.epoch, which is 100 ms"),
        (["--step", "250 ms"], "not a multiple"),
        (["--step", "1 s", "--format", "mahimahi"], "takes no --step"),
    ],
)
def test_refuses_a_step_that_it_cannot_take(skein, options, reason):
    assert (
        reason
        in skein("path", skein.write(scenario()), "london", "new-york", *options, expect=BAD_INPUT).stderr
    )


def test_a_step_does_not_land_on_every_slots_outage(skein):
    settings = scenario(duration="3 min", handover={"outage": "150 ms", "outage_every_slot": True})
    whole = path_rows(skein, settings)
    assert not whole[600]["delay_ns"] and whole[602]["delay_ns"]
    assert path_rows(skein, settings, "london", "new-york", "--step", "1 min") == [whole[0], *whole[602::600]]
    assert path_rows(skein, settings, "london", "new-york", "--step", "300 ms") == whole[::3]


def test_an_event_may_name_a_group(skein):
    settings = scenario(
        terminals=[{"name": "users", "count": 10, "lat": 51, "lon": 0}],
        events=[{"at": "1 s", "group": "users", "down_rate": "20 Mbit/s"}],
    )
    assert path_rows(skein, settings) == path_rows(skein, scenario())
    assert "serving" in skein("sky", skein.write(settings), "london").stdout


def test_a_cells_other_members_bear_on_an_endpoints_satellite(skein):
    def satellites(members):
        settings = scenario(
            duration="10 min",
            time={"dilation": 1},
            handover={"policy": "sticky"},
            terminals=[{"name": "users", "count": 50, "lat": 51.5, "lon": 0, "radius": "250 km"}],
            cells=[{"members": members, "up_rate": "1 Gbit/s", "down_rate": "1 Gbit/s"}],
        )
        rows = path_rows(skein, settings, "london", "new-york", "--step", "15 s")
        return [row["path"].split(">")[1] for row in rows]

    assert satellites(["london", "users"]) != satellites(["london"])


def test_synthetic_terminals_change_nothing(skein):
    assert path_rows(skein, scenario(**background_load())) == path_rows(skein, scenario())


@pytest.mark.parametrize(
    "settings, reason",
    [
        (
            {"shells": [{**SHELL, "inclination": 20}]},
            "london has no satellite above 25 deg: the highest is s/",
        ),
        ({"terminal": {"max_range": "500 km"}}, "london has no satellite within 500 km"),
        ({"shells": [{**SHELL, "isl": "none"}]}, "no link to another satellite and there are no gateways"),
        ({"shells": [{**SHELL, "isl": "none"}], "gateways": GATEWAYS}, "no chain of gateways joins them"),
        ({"events": [{"at": "0 s", "node": "new-york", "down": True}]}, "new-york is down"),
    ],
)
def test_says_why_there_is_no_path(skein, settings, reason):
    row = path_rows(skein, scenario(**settings))[0]
    assert row["delay_ns"] == ""
    assert reason in row["path"]


def test_an_outage_is_a_gap_in_every_format(skein):
    settings = scenario(
        duration="2 s",
        terminal={"up_rate": "24 Mbit/s"},
        handover={"slot": "1 s", "outage": "150 ms", "outage_every_slot": True},
    )
    gaps = [row for row in path_rows(skein, settings) if not row["delay_ns"]]
    assert [row["time_ns"] for row in gaps] == ["1000000000", "1100000000"]
    assert "outage" in gaps[0]["path"]

    rates = [row["rate_bps"] for row in path_rows(skein, settings, "london", "new-york", "--format", "rate")]
    assert rates == ["24000000"] * 10 + ["0"] * 2 + ["24000000"] * 8

    trace = skein("path", skein.write(settings), "london", "new-york", "--format", "mahimahi").stdout
    chances = collections.Counter(map(int, trace.split()))
    assert chances == {ms: 2 for ms in range(1, 2001) if not 1000 < ms <= 1150}


def test_a_traced_delay_is_the_paths_unless_the_route_is_slower(skein):
    (skein.folder / "drive.csv").write_text("time (s),delay (ms)\n0,84\n1,120\n2,2\n")
    ends = [endpoint("london", trace="drive.csv"), endpoint("new-york")]
    delays = [int(row["delay_ns"]) for row in path_rows(skein, scenario(endpoints=ends))]
    assert delays[:20] == [84_000_000] * 10 + [120_000_000] * 10
    assert all(18e6 < delay < 84e6 for delay in delays[20:])


@pytest.mark.parametrize(
    "ends, message",
    [
        (("london", "new-yrok"), '"new-york"'),
        (("london", "london"), "different"),
        (("london", "s/0/0"), "satellite"),
    ],
)
def test_refuses_bad_ends(skein, ends, message):
    assert message in skein("path", skein.write(scenario()), *ends, expect=BAD_INPUT).stderr


@pytest.mark.parametrize(
    "cell_mbps, isl_mbps, silent_from", [(1000, 1000, 1061), (12, 1000, 1061), (1000, 12, 1071)]
)
def test_an_exported_trace_keeps_a_traced_gap(skein, cell_mbps, isl_mbps, silent_from):
    """A slower link goes on sending from its queue. A cell sends nothing to a member in a gap."""
    cell = f"{cell_mbps} Mbit/s"
    (skein.folder / "drive.csv").write_text("time_ms,rate_mbps\n0,24\n1060,0\n1140,24\n3000,24\n")
    settings = scenario(
        endpoints=[endpoint("london", trace="drive.csv"), endpoint("new-york")],
        cells=[{"members": ["london"], "up_rate": cell, "down_rate": cell}],
        isl={"rate": f"{isl_mbps} Mbit/s"},
    )
    lines = skein("path", skein.write(settings), "new-york", "london", "--format", "mahimahi").stdout.split()
    chances = collections.Counter(map(int, lines))
    assert [at for at in range(1000, 1200) if not chances[at]] == list(range(silent_from, 1141))
    assert max(chances.values()) == (2 if min(cell_mbps, isl_mbps) == 1000 else 1)


STEADY = [f"{ms},24,0" for ms in range(0, 6000, 100)]
SILENCES = {
    "no rate": (["0,24,0", "1050,0,0", "4050,24,0", "6000,24,0"], {}, []),
    "a traced loss": (["0,24,0", "1050,24,1", "4050,24,0", "6000,24,0"], {}, []),
    "a hole": (STEADY[:10] + STEADY[41:], {"trace_holes": "outage"}, []),
    "an event": (STEADY, {}, [{"at": "1 s", "until": "4.1 s", "node": "london", "loss": "100 %"}]),
}


@pytest.mark.parametrize("ends", [("london", "new-york"), ("new-york", "london")])
@pytest.mark.parametrize("cause", SILENCES)
def test_exports_are_silent_while_a_link_loses_everything(skein, cause, ends):
    rows, settings, events = SILENCES[cause]
    (skein.folder / "drive.csv").write_text("time_ms,rate_mbps,loss\n" + "\n".join(rows) + "\n")
    traced = [endpoint("london", trace="drive.csv", **settings), endpoint("new-york")]
    file = skein.write(scenario(duration="5 s", endpoints=traced, events=events))
    chances = set(map(int, skein("path", file, *ends, "--format", "mahimahi").stdout.split()))
    first, last = (1051, 4050) if cause in ("no rate", "a traced loss") else (1001, 4100)
    assert [ms for ms in range(1, 5000) if ms not in chances] == list(range(first, last + 1))
    rates = skein("path", file, *ends, "--format", "rate", "--step", "1 s").stdout.splitlines()[1:]
    assert [int(rates[second].split(",")[2]) for second in (0, 2, 3)] == [24e6, 0, 0]
