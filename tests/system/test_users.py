"""Synthetic users that back off, and load that follows a pair's path."""

import csv
import json
import statistics

import pytest
from support.offline import MS, send, stream, world
from support.program import BAD_INPUT, DEGRADED, LATE, VALID
from support.sprayed import sprayed
from support.scenario import background_load, scenario
from support.trial import Trial
from test_report import open_report

SECOND = 1000 * MS
HOMES = {"name": "homes", "count": 6, "lat": 47, "lon": 7, "radius": "5 km"}
DOWN = {"from": "gateway", "to": "homes"}
CELL = {"members": ["a", "homes"], "up_rate": "10 Mbit/s", "down_rate": "20 Mbit/s", "sharing": "fifo"}
PAYLOAD = 1448 / 1500
WEB = {"from": "users", "to": "users", "model": "web", "object": "10 kB", "think": "500 ms"}
EVERYWHERE = background_load(500, 200)
EVERYWHERE["traffic"] = [WEB, *EVERYWHERE["traffic"]]


def town(*traffic, **settings):
    still = {"dilation": 0, "epoch": "100 ms"}
    usual = {"duration": "8 s", "time": still, "terminals": [HOMES], "traffic": list(traffic), "record": {}}
    return world(**usual | settings)


def users_of(skein, settings, *options):
    return skein.run(settings, "--offline", *options).summary["users"]


def checked(skein, settings, *options):
    return json.loads(skein("check", skein.write(settings), "--json", *options).stdout)


def test_the_summary_that_a_run_prints_is_that_of_its_folder(skein):
    path = skein.write(town({**DOWN, "model": "web", "think": "1 s"}, duration="2 s"))
    printed = skein("run", path, "--offline", "--hosts", "2", "--json", "--out", "result").json()
    written = json.loads((skein.folder / "result" / "summary.json").read_text())
    assert written["users"][0]["objects"] > 0
    assert {key: printed.get(key) for key in written} == written


@pytest.mark.parametrize("direction, mbps, ends", [("down", 20, "va"), ("up", 10, "av")])
def test_bulk_users_fill_a_cell_with_little_loss_and_real_packets_wait_behind_them(
    skein, direction, mbps, ends
):
    entry = {"cell": "a", "direction": direction, "model": "bulk", "flows": 4}
    settings = town(entry, cells=[CELL], terminal={"queue": "50 ms"})
    result = send(skein, settings, stream(*ends, 20 * MS, 8 * SECOND, 2 * SECOND, bytes=60))
    (users,) = result.summary["users"]
    assert users["goodput_bps"] == pytest.approx(mbps * 1e6 * PAYLOAD, rel=0.05)
    assert 0 < users["loss"] < 0.03 and users["flows"] == 4
    assert statistics.median(row["wait_ns"] for row in result.packets if row["fate"] == "delivered") > 30 * MS
    rows = result.table("users")
    assert [row["second"] for row in rows] == list(range(8))
    assert sum(row["sent"] - row["received"] for row in rows) == users["lost"]


def test_one_flow_fills_a_long_fast_path(skein):
    """That takes a window of 20,000 packets."""
    link = {"down_rate": "400 Mbit/s", "queue": "600 ms"}
    settings = town(
        DOWN | {"model": "bulk", "flows": 1, "ground_delay": "300 ms", "congestion_control": "reno"}
    )
    rows = skein.run(settings | {"terminal": link, "duration": "13 s"}, "--offline").table("users")
    assert 8 * rows[-1]["goodput_bytes"] == pytest.approx(400e6 * PAYLOAD, rel=0.05)


@pytest.mark.parametrize("delay, duration", [("100 ms", "8 s"), ("600 ms", "20 s")])
def test_an_object_takes_a_handshake_and_the_rounds_of_slow_start(skein, delay, duration):
    entry = {"model": "web", "object": "40 kB", "object_spread": 0, "think": "1 s", "ground_delay": delay}
    (users,) = users_of(skein, town(DOWN | entry, duration=duration))
    assert users["objects"] > 15 and users["lost"] == 0
    assert users["object_p50_ns"] == pytest.approx(3 * users["mean_round_trip_ns"], rel=0.03)


@pytest.mark.parametrize("size, packets", [(1000, 1), (1448, 1), (2000, 2)])
def test_an_object_counts_its_own_bytes_and_takes_a_syn_besides_its_packets(skein, size, packets):
    entry = DOWN | {"model": "web", "object": f"{size} B", "object_spread": 0, "think": "1 s"}
    result = skein.run(town(entry, terminal={"down_rate": "200 kbit/s", "queue": "1 s"}), "--offline")
    (users,) = result.summary["users"]
    whole, begun = users["objects"], users["objects"] + users["objects_unfinished"]
    assert (
        20 * size < whole * size <= sum(row["goodput_bytes"] for row in result.table("users")) <= begun * size
    )
    assert whole * (1 + packets) <= users["sent"] <= begun * (1 + packets)
    assert users["object_p50_ns"] // (60 * MS) == packets  # A full one takes that long on the link.


def test_a_user_fills_a_path_that_reorders_its_packets(skein):
    ends = [{"name": city, "count": 1, "city": city, "radius": "1 km"} for city in ("Madrid", "Dubai")]
    settings = town(
        {"from": "Madrid", "to": "Dubai", "model": "bulk", "congestion_control": "reno"},
        terminals=ends,
        terminal={"up_rate": "10 Mbit/s", "queue": "100 ms"},
        routing={"metric": "hops", "equal_cost": True, "split": "packet"},
        format=10,
    )
    assert users_of(skein, settings)[0]["goodput_bps"] > 7e6


def test_users_whose_packets_would_take_several_ways_are_refused(skein):
    settings = sprayed(1, "1 s")
    assert "twice what Linux" in " ".join(skein.run(settings, "--offline").summary["warnings"])
    del settings["format"]
    refusal = skein("check", skein.write(settings), expect=BAD_INPUT)
    assert 'write split = "flow"' in refusal.stderr


@pytest.mark.parametrize("seed", [5, 10, 11, 38])
def test_a_first_loss_that_was_only_reordering_is_undone_whenever_that_is_told(skein, seed):
    (users,) = users_of(skein, sprayed(seed, "3 s"))
    assert users["goodput_bps"] > 5e6


@pytest.mark.parametrize("mbps", [8, 10, 15])
def test_cubic_leaves_slow_start_once_its_packets_fill_the_path(skein, mbps):
    entry = {"model": "web", "object": "1 MB", "object_spread": 0, "think": "200 ms", "ground_delay": "20 ms"}
    link = {"down_rate": f"{mbps} Mbit/s", "queue": "60 ms"}
    (users,) = users_of(skein, town(DOWN | entry, terminal=link, duration=f"{120 // mbps} s"))
    assert users["objects"] > 15 and users["lost"] == 0


def test_a_sender_learns_the_round_trip_of_a_link_that_has_faded(skein):
    fade = {"at": "2 s", "group": "homes", "down_rate": "20 kbit/s"}
    link = {"down_rate": "1 Mbit/s", "queue": "15 kB"}
    settings = town(DOWN | {"model": "bulk", "flows": 1}, terminal=link, events=[fade], duration="30 s")
    rows = [row for row in skein.run(settings, "--offline").table("users") if row["second"] > 2]
    assert sum(row["timeouts"] for row in rows) <= 3
    assert max(row["round_trips_ns"] for row in rows) > 2 * SECOND


def test_video_takes_the_rate_that_fits_and_stalls_if_none_does(skein):
    def watch(rate):
        entry = DOWN | {"model": "video", "rates": ["100 kbit/s", "300 kbit/s", "2 Mbit/s"], "flows": 2}
        return users_of(skein, town(entry, terminal={"down_rate": rate, "queue": "30 kB"}, duration="30 s"))[
            0
        ]

    enough, short = watch("1 Mbit/s"), watch("70 kbit/s")
    assert enough["stalls"] == 0 and 250e3 < enough["video_bps"] <= 300e3
    assert short["stalls"] >= 4 and short["stalled_ns"] > 8 * SECOND and short["video_bps"] == 100e3


def test_a_stall_that_lasts_until_its_entry_stops_counts_then(skein):
    entry = DOWN | {"model": "video", "rates": ["100 kbit/s"], "flows": 1}
    entries = [entry | {"stop": "36 s"}, entry | {"stop": "37500 ms"}, entry]
    settings = town(*entries, events=[{"at": "5 s", "node": "g", "down": True}], duration="40 s")
    rows = [row for row in skein.run(settings, "--offline").table("users") if row["stalls"]]
    assert [(row["entry"], row["second"], row["stalls"]) for row in rows] == [
        (0, 35, 1),
        (1, 37, 1),
        (2, 39, 1),
    ]


def test_users_answer_marks_and_lose_next_to_nothing(skein):
    entry = {"cell": "a", "model": "bulk", "ecn": True}
    (users,) = users_of(skein, town(entry, cells=[CELL | {"discipline": "codel", "queue": "500 ms"}]))
    assert users["marked"] > 50 and users["lost"] < users["marked"] / 10
    assert users["mean_round_trip_ns"] < 60 * MS and users["goodput_bps"] > 17e6


def test_users_of_a_pop_take_its_other_gateway_while_one_is_down(skein):
    gateways = [{"name": "g", "lat": 48, "lon": 8}, {"name": "far", "lat": 48, "lon": 20}]
    traffic = [{"from": "pop", "to": "homes"}, {"from": "homes", "to": "hub"}]
    settings = town(
        *(sides | {"model": "web", "object": "5 kB", "think": "100 ms"} for sides in traffic),
        gateways=gateways,
        pops=[{"name": "hub", "lat": 48, "lon": 8}],
        events=[{"at": "3 s", "node": "g", "down": True}],
    )
    rows = skein.run(settings, "--offline").table("users")
    trips = {(row["entry"], row["second"]): row["round_trips_ns"] / row["round_trips"] for row in rows}
    for entry in (0, 1):  # The fibre to the other one takes 6.5 ms.
        assert 12 * MS < trips[entry, 7] - trips[entry, 2] < 25 * MS


def test_load_along_a_pair_stays_on_its_path_through_handovers(skein):
    sky = {"time": {"dilation": 240, "epoch": "50 ms"}, "handover": {"slot": "60 s"}, "duration": "3 s"}
    sky |= {"terminal": {"min_elevation": 10}, "gateway": {"min_elevation": 10}}
    entry = {"along": ["v", "a"], "busy": "150 %"}
    settings = world(
        {"lat": 40, "lon": -40}, **sky, isl={"rate": "20 Mbit/s", "queue": "20 ms"}, traffic=[entry]
    )
    result = send(skein, settings, stream("v", "a", 2 * MS, 3 * SECOND, bytes=60), hosts=2)
    assert len({row["satellite"] for row in result.table("links") if row["endpoint"] == "a"}) > 3
    delivered = [row for row in result.packets if row["fate"] == "delivered"]
    for slot in range(12):
        waits = [row["wait_ns"] for row in delivered if row["sent_ns"] // (250 * MS) == slot]
        assert statistics.median(waits) > 15 * MS
    assert result.summary["users"][0]["sent"] == pytest.approx(1.5 * 20e6 * 3 / 9600, rel=0.05)

    paths = {(path["from"], path["to"]): path for path in checked(skein, settings)["paths"]}
    assert paths["v", "a"]["least_load"] == pytest.approx(1.5, rel=0.02)
    assert paths["a", "v"]["most_load"] < 0.01


@pytest.mark.parametrize("pair, sides", [("va", ("pop", "homes")), ("av", ("homes", "pop"))])
def test_check_follows_a_pops_users_to_the_gateway_that_they_take(skein, pair, sides):
    ground = {
        "gateways": [{"name": "g", "lat": 48, "lon": 8}, {"name": "far", "lat": 48, "lon": 20}],
        "pops": [{"name": "hub", "lat": 48, "lon": 8}],
        "endpoints": [{"name": "a", "lat": 47, "lon": 7}, {"name": "v", "pop": "hub"}],
        "events": [{"at": "0 s", "node": "g", "down": True}],
    }
    path = checked(skein, town({"along": list(pair), "busy": "50 %"}, **ground))["paths"][0]
    assert path["least_load"] == pytest.approx(0.5, rel=0.02)
    entry = {"from": sides[0], "to": sides[1], "model": "web"}
    assert checked(skein, town(entry, **ground))["traffic"]["no_link"] == 0


def test_check_forecasts_users_and_warns_of_load_that_misses_the_endpoints(skein):
    entry = DOWN | {"model": "web", "object": "30 kB", "think": "1 s", "flows": 100}
    preview = checked(skein, town(entry), "--scale", 3)
    summary = skein.run(town(entry), "--offline", "--scale", 3).summary
    assert summary["users"][0]["flows"] == 300 and preview["warnings"] == []
    assert preview["traffic"]["packets_per_s"] == pytest.approx(summary["synthetic"]["offered"] / 8, rel=0.15)

    south = {"lat": -40, "lon": -60}
    apart = town(entry, terminals=[HOMES | south])
    apart["gateways"].append({"name": "south", **south})
    assert "along = " in checked(skein, apart)["warnings"][0]


@pytest.mark.parametrize(
    "entry, cause",
    [
        (DOWN | {"model": "bulk", "rate": "1 Mbit/s"}, "find their own rate"),
        (DOWN | {"model": "bulk", "think": "1 s"}, 'model = "web"'),
        (DOWN | {"model": "bulk", "congestion_control": "bbr"}, "is unknown"),
        (DOWN | {"model": "bulk", "ground_delay": "0 ms"}, "1 ms"),
        (DOWN | {"model": "video"}, "needs its bit rates"),
        (DOWN | {"model": "video", "rates": ["3 s"]}, "is no rate"),
        (DOWN | {"rate": "1 Mbit/s", "flows": 3}, "add a model"),
        (DOWN | {"from": "pop", "model": "bulk"}, "no PoPs"),
        ({"along": ["a", "a"], "busy": "5 %"}, "two endpoints"),
    ],
)
def test_bad_entries_are_refused_with_their_cause(skein, entry, cause):
    assert cause in skein("check", skein.write(town(entry)), expect=BAD_INPUT).stderr


def test_the_report_and_a_sweep_show_each_entry(skein, browser):
    settings = town(DOWN | {"model": "web", "think": "1 s"}, duration="2 s")
    open_report(browser, skein.run(settings, "--offline"))
    assert "gateway → homes" in browser.text("#users") and "object p95" in browser.text("#users").lower()

    skein("sweep", skein.write(settings), "--offline", "--out", "study")
    with (skein.folder / "study/sweep-values.csv").open(newline="") as file:
        measures = {row["measure"] for row in csv.DictReader(file) if row["subject"] == "traffic.0"}
    assert {"goodput", "loss", "object time p95"} <= measures


def test_a_run_on_three_hosts_with_a_real_program_and_a_live_change_replays(skein):
    """A run that is stopped has no digest to compare, so this one outlasts a slow command."""
    ping = {"on": "london", "command": "ping -i 0.02 new-york"}
    run = skein.start_run(scenario(duration="15 s", apps=[ping], **EVERYWHERE), "--hosts", 3)
    skein.wait_for_run_time(run, 0.5)
    skein("event", "group=users", "loss=5%")
    result = run.result()
    assert result.summary["users"][0]["objects"] > 300
    replay = skein("replay", result.folder, expect=(VALID, LATE)).stdout
    assert "packet for packet" in replay and "digest: identical" in replay


@pytest.mark.faults
def test_the_users_of_a_lost_host_start_anew_on_the_others(machines):
    trial = Trial(machines(3), 12, **EVERYWHERE)
    trial.wait_for_traffic()
    trial.kill(["h1"])
    result = trial.finish(DEGRADED)
    trial.check(result)
    assert result.summary["users"][0]["lost"] is None and result.summary["users"][0]["loss"] is None
    # Five connections in nine had an end there.
    objects = {row["second"]: row["objects"] for row in result.table("users")}
    assert statistics.median(objects[second] for second in range(7, 12)) > 0.6 * 200 / 0.8
    assert objects[10] + objects[11] > 2 * 0.6 * 200 / 0.8
