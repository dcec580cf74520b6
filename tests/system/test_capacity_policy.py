"""The handover policy `capacity`."""

import pytest
from support.offline import MS, satellites_of, send, stream
from support.program import FINISHED
from support.scenario import scenario
from support.waiting import wait_until

# A fortieth of 200,000 terminals at 3 Mbit/s, with every rate a thousandth.
BRITAIN = {
    "duration": "3 s",
    "presets": ["starlink-gen2", "starlink-gateways"],
    "time": {"dilation": 50},
    "gateway": {"antennas": 24, "rate": "20 Mbit/s"},
    "satellite": {"rate": "200 Mbit/s"},
    "isl": {"rate": "100 Mbit/s"},
    "terminals": [{"name": "u", "count": 5000, "lat": 53, "lon": -1.8, "radius": "350 km"}],
    "traffic": [{"from": "gateway", "to": "u", "rate": "600 Mbit/s", "size": "1500 B"}],
}


def crowded(count, **settings):
    """Endpoints at one place, and room for one on each satellite."""
    return scenario(
        handover={"policy": "capacity", "max_terminals": 1},
        terminal={"min_elevation": 40},
        gateways=[{"name": "g", "lat": 51, "lon": 0}],
        endpoints=[{"name": f"e{n}", "lat": 50, "lon": 0} for n in range(count)]
        + [{"name": "v", "gateway": "g"}],
        record={"hops": True},
        **settings,
    )


def test_a_crowd_loses_nothing_and_few_move(skein):
    def summary_of(policy, *options):
        return skein.run({**BRITAIN, "handover": {"policy": policy}}, "--offline", *options).summary

    ground, capacity = summary_of("ground"), summary_of("capacity", "--hosts", 2)
    assert ground["synthetic"]["queue_full"] > 0.15 * ground["synthetic"]["offered"]
    assert capacity["synthetic"]["delivered"] == pytest.approx(capacity["synthetic"]["offered"], rel=0.0006)
    assert 0 < capacity["handovers"]["total"] < ground["handovers"]["total"] / 5
    assert capacity["handovers"]["unplaced"] == 0


def test_gateways_choose_alike_whether_events_or_the_scenario_set_satellites_rates(skein):
    def run(**settings):
        settings = scenario(
            duration="200 ms",
            handover={"policy": "capacity"},
            shells=[{"name": "s", "altitude": "2000 km", "inclination": 0, "planes": 1, "per_plane": 60}],
            gateway={"antennas": 1},
            gateways=[{"name": f"g{lon}", "lat": 0, "lon": lon} for lon in range(3)],
            terminals=[{"name": "u", "count": 60, "lat": 0, "lon": 1, "radius": "200 km"}],
            endpoints=[],
            traffic=[{"from": "gateway", "to": "u", "rate": "24 Mbit/s"}],
            **settings,
        )
        return skein.run(settings, "--offline").summary["synthetic"]

    events = [{"at": "0 s", "node": f"s/0/{number}", "rate": "10 Mbit/s"} for number in range(60)]
    assert run(events=events) == run(satellite={"rate": "10 Mbit/s"})


def test_terminals_that_get_no_place_are_counted_and_path_agrees_with_the_run(skein):
    settings = crowded(
        2,
        time={"dilation": 150},
        terminals=[{"name": "u", "count": 30, "lat": 50, "lon": 0, "radius": "1 km"}],
        traffic=[{"from": "gateway", "to": "u", "rate": "3 Mbit/s"}],
    )
    result = send(skein, settings, stream("e1", "v", 100 * MS, 3000 * MS), hosts=2)
    assert all(a != b for a, b in zip(satellites_of(result, "e0"), satellites_of(result, "e1")))
    unplaced = result.summary["handovers"]["unplaced"]
    assert 20 < unplaced <= 30 and f"up to {unplaced} terminals" in result.summary["warnings"][0]
    paths = skein("path", skein.write(settings), "e1", "v").stdout.splitlines()[1:]
    assert [path.split(">")[1] for path in paths] == satellites_of(result, "e1")[: len(paths)]


def test_ping_works_only_where_there_is_a_place_and_the_replay_agrees(skein):
    logs = {name: skein.folder / f"{name}.log" for name in ("e0", "e11")}
    apps = [{"on": name, "command": f"ping -O -i 0.05 v > {log}; true"} for name, log in logs.items()]
    run = skein.start_run(
        crowded(12, duration="600 s", time={"dilation": 0}, apps=apps), "--hosts", 2, "--sync", "exact"
    )

    def has_many(name, words):
        assert run.status is None, str(run)
        return logs[name].exists() and logs[name].read_text().count(words) > 20

    wait_until(lambda: has_many("e0", "time=") and has_many("e11", "no answer"), "the pings", timeout=120)
    skein("stop")
    result = run.result(FINISHED)
    fates = {(row["from"], row["fate"]) for row in result.packets if row["to"] == "v"}
    assert fates == {("e0", "delivered"), ("e11", "no_link")}
    without = sum(satellites_of(result, f"e{n}")[0] is None for n in range(12))
    assert result.summary["handovers"]["unplaced"] == without
    assert skein("replay", run.out, "--json", expect=FINISHED).json()["identical"]
