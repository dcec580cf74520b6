"""Servers at points of presence, and the policy that chooses satellites by their path to the ground."""

import csv
import io
import re
import statistics

import pytest
from support.offline import MS, send, stream
from support.program import DEGRADED, FINISHED
from support.scenario import background_load, scenario
from support.view import ANY_PORT, View
from support.waiting import wait_until

# 300 km west of Warsaw.
HOME = {"name": "home", "lat": 52.41, "lon": 16.6}
SERVER = {"name": "server", "pop": "Warsaw, Poland"}


def starlink(generation="gen1", **settings):
    presets = [f"starlink-{generation}", "starlink-gateways", "starlink-pops", "starlink"]
    return {"presets": presets, "endpoints": [HOME, SERVER], **settings}


def rows_of_path(skein, settings, *ends):
    text = skein("path", skein.write(settings), *ends, "--step", "15.1 s").stdout
    return [row for row in csv.DictReader(io.StringIO(text)) if row["delay_ns"]]


def both_ways(first, second, **spacing):
    return stream(first, second, bytes=84, **spacing) + stream(second, first, bytes=84, **spacing)


def delivered(result, sender):
    return [row for row in result.packets if (row["from"], row["fate"]) == (sender, "delivered")]


@pytest.mark.parametrize("generation", ["gen1", "gen2"])
def test_a_terminal_300_km_from_its_pop_has_starlinks_round_trip(skein, generation):
    packets = both_ways("home", "server", every=10 * MS, until=6000 * MS)
    result = send(skein, starlink(generation, duration="6 s", time={"dilation": 10}), packets)
    each_way = [
        [row["due_ns"] - row["sent_ns"] for row in delivered(result, end)] for end in ("home", "server")
    ]
    assert min(map(len, each_way)) > 500
    assert 25e6 <= sum(map(statistics.median, each_way)) <= 40e6


@pytest.mark.parametrize("generation", ["gen1", "gen2"])
@pytest.mark.parametrize("antennas", [8, 24])
def test_by_the_policy_ground_one_satellite_joins_a_terminal_to_its_pop(skein, generation, antennas):
    settings = starlink(
        generation, duration="20 min", handover={"policy": "ground"}, gateway={"antennas": antennas}
    )
    settings["terminal"] = {"access_delay": "6 ms"}
    rows = rows_of_path(skein, settings, "home", "server")
    assert len(rows) > 70 and all(len(row["path"].split(">")) == 4 for row in rows)
    assert max(int(row["delay_ns"]) for row in rows) < 12.5e6  # Of which 6 ms is access_delay.


@pytest.mark.parametrize("generation", ["gen1", "gen2"])
def test_berlin_reaches_aerzen_through_no_other_gateway(skein, generation):
    endpoints = [{"name": "home", "city": "Berlin"}, {"name": "server", "gateway": "Aerzen, Germany"}]
    rows = rows_of_path(skein, starlink(generation, duration="20 min", endpoints=endpoints), "home", "server")
    assert len(rows) > 70 and all(len(row["path"].split(">")) == 4 for row in rows)


def test_servers_at_one_pop_need_no_gateway(skein):
    settings = scenario(
        gateways=[{"name": "g", "lat": 40, "lon": -3}, {"name": "h", "lat": 42, "lon": 1}],
        pops=[{"name": "p", "lat": 40.5, "lon": -3.5}],
        endpoints=[{"name": name, "pop": "p", "ground_delay": "20 ms"} for name in "ab"],
        events=[
            {"at": "1 s", "until": "1.2 s", "link": ["b", "g"], "down": True},
            {"at": "1.5 s", "node": "g", "down": True},
            {"at": "2 s", "node": "h", "down": True},
        ],
        record={"hops": True},
    )
    result = send(skein, settings, both_ways("a", "b", every=5 * MS, until=3000 * MS), hosts=2)
    packets = result.packets
    assert {(row["fate"], row["propagation_ns"]) for row in packets} == {("delivered", 40_000_000)}
    rows = csv.DictReader(io.StringIO(skein("path", skein.write(settings), "a", "b").stdout))
    assert {(row["delay_ns"], row["path"]) for row in rows} == {("40000000", "a>b")}
    hops = {(row["hop"], row["from"], row["to"], row["delay_ns"]) for row in result.table("hops")}
    assert hops == {(1, "a", "b", 40_000_000), (1, "b", "a", 40_000_000)}
    assert {row["node"] for row in result.table("paths")} == {"a", "b"}
    assert not any(row["packets"] for row in result.table("nodes"))


def test_no_router_answers_between_servers_at_one_pop(skein):
    ping = "ping -n -c 1 -W 0.3"
    settings = scenario(
        duration="1500 ms",
        gateways=[{"name": "g", "lat": 40, "lon": -3}],
        pops=[{"name": "p", "lat": 40.5, "lon": -3.5}],
        endpoints=[
            {"name": "a", "pop": "p"},
            {"name": "b", "pop": "p", "mtu": 1300},
            {"name": "c", "pop": "p"},
        ],
        events=[{"at": "0 s", "node": name, "down": True} for name in "gc"],
        apps=[{"on": "a", "command": f"{ping} -t 1 b; {ping} -s 1400 -M do b; {ping} c; true"}],
    )
    result = skein.run(settings)
    assert [
        (row["from"], row["fate"], row["detail"] or "", row["node"], row["hops"]) for row in result.packets
    ] == [
        ("a", "delivered", "", "b", 1),
        ("b", "delivered", "", "a", 1),
        ("a", "no_link", "too_big", "a", 0),
        ("a", "delivered", "", "a", 1),
        ("a", "no_link", "no_route", "a", 0),
    ]
    assert skein("replay", result.folder, "--json", expect=FINISHED).json()["identical"]


@pytest.mark.parametrize("hosts", [1, 2])
def test_path_mtu_discovery_works_between_servers_at_one_pop(skein, hosts):
    settings = scenario(
        duration="2 s",
        gateways=[{"name": "near", "lat": 40, "lon": -3}, {"name": "far", "lat": 39, "lon": -2}],
        pops=[{"name": "p", "lat": 40.5, "lon": -3.5}],
        endpoints=[{"name": "a", "pop": "p"}, {"name": "b", "pop": "p", "mtu": 1300}],
        events=[{"at": "0 s", "node": "near", "down": True}],
        apps=[{"on": "a", "command": "until ping -n -c 1 -s 1400 -M want b; do :; done"}],
    )
    result = skein.run(settings, "--hosts", hosts)
    rows = [(row["from"], row["detail"] or row["fate"], row["node"]) for row in result.packets]
    assert rows[:3] == [("a", "too_big", "far"), ("far", "delivered", "a"), ("a", "delivered", "b")]
    assert rows[-1] == ("b", "delivered", "a")
    assert skein("replay", result.folder, "--json", expect=FINISHED).json()["identical"]


@pytest.mark.parametrize("version, hosts", [(4, 1), (4, 2), (6, 2)])
def test_path_mtu_discovery_works_at_a_pop_that_has_no_gateway_left(skein, version, hosts):
    settings = scenario(
        duration="2 s",
        gateways=[{"name": "g", "lat": 40, "lon": -3}],
        pops=[{"name": "p", "lat": 40.5, "lon": -3.5}],
        endpoints=[{"name": "a", "pop": "p"}, {"name": "b", "pop": "p", "mtu": 1300}],
        events=[{"at": "0 s", "node": "g", "down": True}],
        apps=[{"on": "a", "command": f"until ping -{version} -n -c 1 -s 1400 -M want b; do :; done"}],
        record={"hops": True},
    )
    result = skein.run(settings, "--hosts", hosts)
    rows = [(row["from"], row["detail"] or row["fate"], row["node"]) for row in result.packets]
    assert rows[:3] == [("a", "too_big", "a"), ("a", "delivered", "a"), ("a", "delivered", "b")]
    assert rows[-1] == ("b", "delivered", "a")
    assert {hop[end] for hop in result.table("hops") for end in ("from", "to")} == {"a", "b"}
    assert skein("replay", result.folder, "--json", expect=FINISHED).json()["identical"]


def test_a_server_at_a_gateway_takes_the_sky_where_that_beats_the_gateways_fibre(skein):
    settings = {
        "duration": "1 s",
        "presets": ["starlink-gen1"],
        "time": {"dilation": 0},
        "gateway": {"delay": "20 ms"},
        "gateways": [{"name": "near", "lat": 45, "lon": 0}, {"name": "far", "lat": 45, "lon": 12}],
        "pops": [{"name": "p", "lat": 45, "lon": 0, "detour": "200 %"}],
        "endpoints": [
            {"name": "at-pop", "pop": "p"},
            {"name": "at-far", "gateway": "far"},
            {"name": "at-near", "gateway": "near"},
        ],
    }
    sent = [both_ways("at-far", to, every=100 * MS, until=1000 * MS) for to in ("at-pop", "at-near")]
    packets = send(skein, settings, sent[0] + sent[1]).packets
    assert {row["fate"] for row in packets} == {"delivered"}
    assert len({(row["from"], row["to"]) for row in packets}) == 4
    assert len({(row["propagation_ns"], row["hops"]) for row in packets}) == 1


def test_a_pop_outlasts_a_gateway_on_three_hosts_and_replays_on_one(skein):
    trace = "traceroute -q 1 -m 8"
    settings = starlink(
        duration="4 s",
        time={"dilation": 0},
        handover={"policy": "ground"},
        terminal={"loss": "0 %"},
        endpoints=[{**HOME, "host": "h0"}, {**SERVER, "host": "h2"}],
        events=[{"at": "3 s", "node": "Wola Krobowska, Poland", "down": True}],
        apps=[
            {"name": "ping", "on": "home", "command": "ping -q -i 0.02 server"},
            {"name": "up", "on": "home", "command": f"{trace} server"},
            {"name": "down", "on": "server", "command": f"{trace} home"},
        ],
        record={"hops": True},
        **background_load(2000),
    )
    result = skein.run(settings, "--hosts", 3, "--sync", "exact")
    up, down = (re.findall(r"^ *\d+ +(\S+)", result.app_output(name), re.M) for name in ("up", "down"))
    assert up[1:] == ["Wola-Krobowska-Poland", "server"] and down == [up[1], up[0], "home"]

    for ends in (("home", "server"), ("server", "home")):
        text = skein("path", skein.write(settings), *ends).stdout
        paths = list(csv.DictReader(io.StringIO(text)))
        pings = [row for row in delivered(result, ends[0]) if row["bytes"] == 84]
        before, after = pings[0], pings[-1]
        assert before["propagation_ns"] == int(paths[0]["delay_ns"])
        assert after["propagation_ns"] == int(paths[-1]["delay_ns"]) > before["propagation_ns"]
        assert "Wola" in skein("explain", result.folder, before["id"]).stdout
        assert "Wola" not in skein("explain", result.folder, after["id"]).stdout

    report = skein("replay", result.folder, "--json", "--hosts", 1, expect=FINISHED).json()
    assert report["identical"] and report["real"]["packets"] == len(result.packets)


@pytest.mark.faults
@pytest.mark.no_moves
def test_a_pop_is_still_reached_after_the_loss_of_its_satellites_host(skein, local_cluster):
    cluster = local_cluster(3)
    settings = starlink(
        duration="1 s", time={"dilation": 0}, handover={"policy": "ground"}, record={"hops": True}
    )
    settings["apps"] = [{"on": "home", "command": "ping -q -i 0.02 server"}]
    hops = skein.run(settings, *cluster.options).table("hops")
    carrier = next(row["host"] for row in hops if row["hop"] == 2)
    survivor = min(set(cluster.names) - {carrier})
    settings.update(duration="8 s", endpoints=[{**HOME, "host": survivor}, {**SERVER, "host": survivor}])
    run = skein.start_run(settings, *cluster.options, "--sync", "exact")
    skein.wait_for_run_time(run, 1, *cluster.options)
    with cluster.paused(carrier):
        result = run.result(DEGRADED)
    assert any(row["fate"] == "host_lost" for row in result.packets)
    assert sum(row["sent_ns"] > 7e9 for row in delivered(result, "server")) > 30


def test_the_live_view_follows_a_path_to_a_pop(skein, browser):
    settings = starlink(duration="60 s", apps=[{"on": "home", "command": "ping -q -i 0.05 server"}])
    browser.open(View(skein.start_run(settings, *ANY_PORT)).url)
    wait_until(lambda: re.search(r"^home › gen1\S+ › [^›]+ › server$", browser.text("#route")), "the route")
