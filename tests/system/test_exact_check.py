"""A run with a sample, a lead or slack ends with the exact model, which decides its verdict and figures."""

import csv
import json
import os
import random
import re
import signal
import statistics
from pathlib import Path

import pytest
from promises.result import Result
from support.offline import MS, Packet, as_run, estimate, send, stream
from support.program import BAD_INPUT, FINISHED, INEXACT, UNCHECKED, VALID
from support.scenario import scenario
from support.waiting import wait_until
from test_background_limits import LINK, ring

FAST = {"duration": "3 s", "isl": {"rate": "1 Gbit/s"}}
BURSTS = [Packet(at + 10_000 * n, "e0", "e5") for at in range(0, 3000 * MS, 20 * MS) for n in range(20)]
CALL = stream("e0", "e5", 3_141_593, 3000 * MS, bytes=100)
MIXED = [{"size": "64 B", "share": 1}, {"size": "1200 B", "share": 2}]
LEAD = {"lead": "100 ms", "pairs": [["e0", "e5"]]}


def lumps(sample):
    """With no pair listed, no flow runs whole."""
    return {"sample": sample, "pairs": []}


def loss(counts):
    return counts["queue_full"] / counts["offered"]


def mean_wait_ns(result):
    return statistics.fmean(row["wait_ns"] for row in result.packets if row["fate"] == "delivered")


def five_links(mbps, **settings):
    places = [{"name": f"g{n}", "count": 20, "lat": 0, "lon": 15 * k} for n, k in ((1, 0), (2, 5))]
    return ring(mbps, terminals=places, duration="3 s", **settings)


def poisson(sender, to, gap_ns, from_ms, until_ms, **fields):
    draws, sent, packets = random.Random(1), from_ms * MS, []
    while (sent := sent + 1 + int(draws.expovariate(1 / gap_ns))) < until_ms * MS:
        packets.append(Packet(sent, sender, to, **fields))
    return packets


def shell(altitude, inclination, planes, per_plane):
    keys = {"altitude": altitude, "inclination": inclination, "planes": planes, "per_plane": per_plane}
    return [{"name": "s", "phasing": 0, **keys}]


def in_tandem(mbps):
    """A Poisson flow shares a link with 500 Mbit/s, and then `mbps` more join."""
    draw = random.Random(1)
    groups = [{"name": f"g{k}", "count": 20, "lat": 0, "lon": 15 * k} for k in (0, 1, 4, 5)]
    traffic = [
        {"from": sender, "to": to, "rate": f"{rate} Mbit/s", "size": "1200 B"}
        for sender, to, rate in (("g0", "g5", 500), ("g1", "g4", mbps))
    ]
    packets = [Packet(draw.randrange(3000 * MS), "e0", "e5", 1500) for _ in range(7500)]
    return ring(0, terminals=groups, traffic=traffic, **FAST), packets


def two_live_events():
    """Together they shorten a queue, and are not judged together beforehand."""
    changes = [
        {"known": "100 ms", "by": "test", "at": "1 s", "link": LINK, "rate": "100 Mbit/s"},
        {"known": "100 ms", "by": "test", "at": "1 s", "link": LINK, "queue": "400 us"},
    ]
    return ring(90, duration="3 s", isl={"rate": "10 Gbit/s"}, changes=changes), CALL


def light_pair_behind_a_full_link():
    east, west = {"lat": 25.04, "lon": 44.06}, {"lat": 26.02, "lon": 3.6}
    world = {
        "duration": "4 s",
        "shells": shell("1300 km", 53, 14, 14),
        "time": {"dilation": 0},
        "isl": {"rate": "400 Mbit/s", "queue": "100 ms"},
        "satellite": {"rate": "8 Gbit/s", "discipline": "dualpi2"},
        "terminal": {"up_rate": "200 Mbit/s", "down_rate": "2 Gbit/s", "min_elevation": 10},
        "terminals": [
            {"name": "east", "count": 20, "radius": "300 km", **east},
            {"name": "west", "count": 20, "radius": "20 km", **west},
        ],
        "endpoints": [
            {"name": "sink", **east},
            {"name": "light", "lat": 28.39, "lon": 31.64, "up_rate": "20 Mbit/s"},
        ],
        "traffic": [
            {"from": "west", "to": "east", "rate": "400 Mbit/s", "size": "1200 B"},
            {"from": "west", "to": "east", "rate": "460 Mbit/s", "sizes": MIXED, "start": "2 s"},
            {"along": ["light", "sink"], "busy": "30 %"},
        ],
    }
    packets = poisson("light", "sink", 145_000, 2000, 3900, bytes=100)
    return world, packets


def backlog_through_a_change_of_routes():
    groups = {"a": -4.84, "b": 11.84, "c": 26.5, "d": 58.59, "e": 77.55}
    world = {
        "duration": "3 s",
        "shells": shell("1000 km", 0, 1, 24),
        "time": {"dilation": 10},
        "isl": {"rate": "1 Gbit/s", "queue": "100 ms"},
        "satellite": {"rate": "2 Gbit/s"},
        "gateway": {"rate": "10 Gbit/s", "min_elevation": 10, "antennas": 1},
        "terminal": {"up_rate": "5 Gbit/s", "down_rate": "5 Gbit/s", "min_elevation": 10},
        "gateways": [{"name": "near", "lat": 0, "lon": -3.84}, {"name": "far", "lat": 0, "lon": 59.59}],
        "terminals": [
            {"name": name, "count": 20, "lat": 0, "lon": lon, "radius": "20 km"}
            for name, lon in groups.items()
        ],
        "endpoints": [
            {"name": "sink", "lat": 1.45, "lon": 47.25, "up_rate": "50 Mbit/s", "down_rate": "200 Mbit/s"},
            {"name": "orbit", "satellite": "s/0/0"},
        ],
        "traffic": [
            {"from": "gateway", "to": "c", "rate": "900 Mbit/s", "sizes": MIXED, "stop": "1500 ms"},
            {"from": "a", "to": "e", "rate": "450 Mbit/s", "sizes": MIXED},
            {"from": "b", "to": "d", "rate": "100 Mbit/s", "size": "500 B"},
        ],
        "events": [{"at": "1300 ms", "until": "1500 ms", "node": "near", "down": True}],
    }
    packets = poisson("orbit", "sink", 100_000, 1200, 1300, bytes=100)
    packets += poisson("orbit", "sink", 50_000, 2000, 3000, bytes=100)
    return world, packets


def measured(result):
    """The only pair's packets that were lost, and the others' mean delay."""
    delays = [row["due_ns"] - row["sent_ns"] for row in result.packets if row["fate"] == "delivered"]
    return len(result.packets) - len(delays), sum(delays) // len(delays)


@pytest.mark.parametrize(
    "case, background",
    [
        pytest.param((ring(1050, **FAST), BURSTS), lumps(0.025), id="bursts"),
        pytest.param((ring(800, **FAST), stream("e0", "e5", 33_331, 3000 * MS)), lumps(0.025), id="paced"),
        pytest.param(in_tandem(700), lumps(0.1), id="behind-a-link"),
        pytest.param((five_links(95), CALL), lumps(0.2), id="five-links"),
        pytest.param(two_live_events(), lumps(0.25), id="live-events"),
        pytest.param(in_tandem(540), lumps(0.3), id="behind-a-link-just-full"),
        pytest.param(backlog_through_a_change_of_routes(), {"sample": 0.1}, id="backlog"),
        pytest.param(
            light_pair_behind_a_full_link(), {"lead": "1 s", "pairs": [["sink", "light"]]}, id="light-pair"
        ),
    ],
)
def test_a_pair_that_is_off_is_measured_and_the_advice_ends_in_a_valid_run(skein, case, background):
    settings, packets = case
    exact = send(skein, settings, packets)
    result = send(skein, settings | {"background": background}, packets, expect=INEXACT)
    (row,) = result.table("exact_check")
    assert (row["lost"], row["mean_delay_ns"]) == measured(result)
    assert (row["exact_lost"], row["exact_mean_delay_ns"]) == measured(exact)
    assert result.summary["verdict"] == "inexact" and not row["agrees"]
    assert f"{row['from']} > {row['to']}" in result.summary["reasons"][0]
    assert result.summary["synthetic"] == exact.summary["synthetic"]

    for _ in range(3):
        advice = re.search(r"`(.*)`", result.summary["blame"]["text"])[1].split()
        options = "--offline", "--packets", result.folder / "packets.csv", *advice
        result = skein.run(result.folder / "scenario.toml", *options)
        if result.summary["verdict"] == "valid":
            break
    assert result.summary["verdict"] == "valid"


def synthetic_tables(result):
    by_second = {}
    for row in result.table("seconds"):
        by_second[row["second"]] = by_second.get(row["second"], 0) + row["offered"]
    names = sorted({path.stem for path in result.folder.glob("*.csv")} & {"demands", "loads", "users"})
    tables = {name: result.table(name) for name in ("nodes", "buckets", *names)}
    return tables | {"offered": {second: count for second, count in by_second.items() if count > 0}}


@pytest.mark.parametrize(
    "background, hosts",
    [({"sample": 0.25}, 1), (LEAD, 1), (LEAD, 3), (LEAD | {"lead": "500 ms", "slack": "10 ms"}, 3)],
    ids=["sample", "lead", "lead-on-hosts", "slack"],
)
def test_every_synthetic_figure_is_the_exact_models_with_the_real_packets_in_it(skein, background, hosts):
    settings = ring(90, record={"demands": True, "buckets": True, "loads": "sample" in background})
    settings["terminals"] += [
        {"name": f"g{k}", "count": 10, "lat": 0, "lon": 15 * k} for k in (9, 11, 15, 16)
    ]
    settings["traffic"] += [{"from": "g9", "to": "g11", "rate": "50 Mbit/s", "size": "250 B"}]
    if "sample" in background:
        settings["traffic"] += [{"from": "g15", "to": "g16", "model": "bulk"}]
    download = stream("e0", "e5", MS // 5, 1000 * MS)
    exact = send(skein, settings, download)
    result = send(skein, settings | {"background": background}, download, hosts, expect=(VALID, INEXACT))
    assert exact.summary["synthetic"]["queue_full"] > 1000
    assert result.summary["synthetic"] == exact.summary["synthetic"] != as_run(result)
    assert result.summary.get("users") == exact.summary.get("users")
    assert "demands" in synthetic_tables(exact) and synthetic_tables(result) == synthetic_tables(exact)
    assert skein("replay", result.folder, "--json", expect=FINISHED).json()["identical"]
    (stored,) = [each for each in skein("runs", "--json").json() if each["run"] != exact.summary["run"]]
    assert stored["verdict"] == result.summary["verdict"]


def test_packets_that_an_outage_takes_in_both_give_chance_no_room(skein):
    """Among so many lost, the two counts of a binomial could be 3.8 points apart."""
    settings, packets = two_live_events()
    settings["events"] = [{"at": "0 s", "until": "1.5 s", "node": "e5", "down": True}]
    packets = stream("e0", "e5", 942_477, 3000 * MS, bytes=100)
    result = send(skein, settings | {"background": lumps(0.25)}, packets, expect=INEXACT)
    (pair,) = result.summary["exact_check"]["worst"]
    assert abs(pair["delay_off_ns"]) < MS / 2 and 0.01 < pair["loss_off"] < 0.035


def test_an_episode_that_the_mean_hides_makes_the_run_inexact(skein):
    """An unlisted pair overfills a link until it is learnt, and has 40 s at ease afterwards."""
    packets = stream("e0", "e5", MS // 6, 1000 * MS) + stream(
        "e0", "e5", MS // 4, 40_000 * MS, 1000 * MS, bytes=60
    )
    settings = ring(60, duration="40 s", background={"lead": "1 s"})
    settings["traffic"][0] |= {"size": "1200 B", "stop": "1 s"}
    result = send(skein, settings, packets, expect=INEXACT)
    (pair,), (row,) = result.summary["exact_check"]["worst"], result.table("exact_check")
    assert abs(pair["delay_off_ns"]) < MS / 2 and abs(pair["loss_off"]) < 0.01
    assert row["second_off"] == 0 and result.summary["reasons"][0].endswith("in second 0")


def overloaded_unseen():
    """Until it is learnt, a pair meets only a summary of a link that bursts overload."""
    settings = ring(150, background={"lead": "2 s", "pairs": [["e0", "far"]]})
    settings["endpoints"] += [{"name": "far", "lat": 0, "lon": -15}]
    settings["isl"] = {"rate": "100 Mbit/s", "queue": "200 us"}
    return settings


def test_a_loss_that_is_spread_over_many_pairs_is_judged_as_their_sum(skein):
    settings = overloaded_unseen()
    settings["endpoints"] += [{"name": f"p{k}", "lat": 0, "lon": 0} for k in range(40)]
    packets = [Packet(100 * MS + 3_141_593 * n, f"p{n % 40}", "e5", 100) for n in range(280)]
    off, *others = send(skein, settings, packets, expect=INEXACT).table("exact_check")
    assert (off["from"], off["to"], off["packets"]) == ("*", "e5", 280)
    assert len(others) == 40 and all(row["agrees"] for row in others)


def test_probes_whose_ttl_runs_out_are_judged(skein):
    probes = stream("e0", "e5", 3_141_593, 1000 * MS, bytes=100, ttl=4)
    result = send(skein, overloaded_unseen(), probes, expect=INEXACT)
    assert result.summary["real"]["delivered"] == 0


def test_packets_that_only_the_exact_model_still_has_at_a_stop_are_judged(skein):
    result = send(skein, ring(20, background=LEAD), CALL[:100])
    stop = result.packets[-1]["due_ns"] + 50 * MS
    summary = result.summary | {"stopped": {"reason": "app_ended", "time_ns": stop}}
    (result.folder / "summary.json").write_text(json.dumps(summary))
    with (result.folder / "scenario.toml").open("a") as file:
        file.write('\n[[changes]]\nknown = "100 ms"\nby = "test"\nnode = "e5"\ndelay = "900 ms"\n')
    (pair,) = skein("replay", result.folder, "--exact", "--json", expect=7).json()["pairs"]
    assert pair["packets"] == 100 and not pair["agrees"]


def test_a_late_run_advises_no_sample_that_full_uplinks_forbid(skein):
    users = [{"name": "users", "count": 30_000, "lat_range": [-45, 45], "up_rate": "4 Mbit/s"}]
    traffic = [{"from": "users", "to": "users", "rate": "135 Gbit/s", "size": "600 B"}]
    file = skein.write(scenario(duration="500 ms", endpoints=[], terminals=users, traffic=traffic))
    least = skein("check", file, "--json", "--offline").json()["sample"]["least"]
    blame = skein.run(file, "--workers", 1).summary["blame"] or {"text": ""}
    assert all(float(advised) >= least for advised in re.findall(r"--sample ([\d.]+)", blame["text"]))


def test_the_figures_end_at_the_runs_stop_and_not_a_lead_later(skein):
    settings = ring(2, duration="30 s", end_with="job", background={"lead": "5 s"})
    settings["apps"] = [{"name": "job", "on": "e0", "command": "sleep 0.5"}]
    result = skein.run(settings)
    stop_s = result.summary["stopped"]["time_ns"] / 1e9
    assert result.summary["synthetic"]["offered"] == pytest.approx(1000 * stop_s, rel=0.2)
    assert sum(row["offered"] for row in result.table("seconds")) == result.summary["synthetic"]["offered"]


def test_a_run_that_an_interrupt_has_stopped_is_checked(skein):
    run = skein.start_run(ring(2, duration="1 h", background=LEAD))
    skein.wait_for_run_time(run, 0.3)
    run.signal(signal.SIGINT)
    assert run.result().summary["exact_check"]


def test_the_balancer_is_worked_out_afresh(skein):
    """At 88.5% of a link, only lumps set it off."""
    settings = five_links(885, isl={"rate": "1 Gbit/s"}, routing={"balance": True, "period": "100 ms"})
    settings["traffic"][0]["size"] = "1200 B"
    settings["duration"] = "6 s"
    exact = send(skein, settings, CALL)
    result = send(skein, settings | {"background": lumps(0.1)}, CALL)
    assert as_run(result)["mean_delay_ns"] > exact.summary["synthetic"]["mean_delay_ns"] + 5 * MS
    assert result.summary["synthetic"] == exact.summary["synthetic"]
    skein("replay", result.folder, "--exact", "--out", "again")
    assert Result(skein.folder / "again").packets == exact.packets


def test_a_sample_is_refused_with_a_controller(skein):
    file = skein.write(ring(20, routing={"controller": "cat"}))
    for command in "run", "check":
        assert "a controller" in skein(command, file, "--sample", 0.5, expect=BAD_INPUT).stderr
    assert skein("check", file, "--json").json()["sample"]["least"] == 1


@pytest.mark.parametrize("background", [{"sample": 0.25}, LEAD, {"slack": "20 ms"}])
def test_offline_with_no_real_packets_only_the_exact_model_runs(skein, background):
    exact = skein.run(ring(99), "--offline").summary
    settings = ring(99, background=background)
    summary = skein.run(settings, "--offline", "--hosts", 2, expect=VALID).summary
    assert summary["exact"] and summary["synthetic"] == exact["synthetic"]
    assert estimate(skein, settings, "--hosts", 2).summary["exact_check"] is None
    skein("replay", "last", "--exact")
    assert fetched(skein).summary["synthetic"] == exact["synthetic"]


def fetched(skein, *options, run="last"):
    out = skein.folder / skein.new_name("fetched")
    skein("fetch", run, "--out", out, *options)
    return Result(out)


def test_an_exact_replay_checks_a_run_later_and_the_first_revision_stays(skein):
    result = send(skein, ring(50, background=LEAD), stream("e0", "e5", MS, 1000 * MS), checked=False)
    assert result.summary["verdict"] == "unchecked" and "--exact" in result.summary["reasons"][0]
    (first,) = skein("runs", "--json").json()[0]["revisions"]
    assert skein("replay", result.folder, "--json", expect=UNCHECKED).json()["identical"]

    assert skein("replay", result.folder, "--exact", "--json").json()["verdict"] == "valid"
    checked = Result(result.folder)
    assert checked.summary["verdict"] == "valid" and checked.packets == result.packets
    assert fetched(skein).summary == checked.summary
    assert fetched(skein, "--revision", first).summary == result.summary


def test_a_run_whose_check_is_damaged_can_be_fetched_and_checked_again(skein):
    result = send(skein, ring(50, background=LEAD), stream("e0", "e5", MS, 1000 * MS))
    (copy,) = skein.folder.glob("data/skein/store/runs/*/exact-*")
    content = bytearray(copy.read_bytes())
    content[len(content) // 2] ^= 1
    copy.chmod(0o600)
    copy.write_bytes(content)
    unchecked = fetched(skein)
    assert unchecked.summary["verdict"] == "unchecked" and unchecked.packets == result.packets
    skein("replay", "last", "--exact")
    assert fetched(skein).summary["synthetic"] == result.summary["synthetic"]


def start_long_check(skein, *options):
    """The exact model has 1,000 times the packets, which take it minutes."""
    fast = {"rate": "1 Tbit/s"}
    links = {"isl": fast, "satellite": fast, "terminal": {"up_rate": "1 Tbit/s", "down_rate": "1 Tbit/s"}}
    settings = ring(200_000, duration="30 s", background=lumps(0.001), **links)
    table = skein.folder / "packets.csv"
    table.write_text("sent_ns,from,to,bytes\n0,e0,e5,100\n")
    run = skein.start_run(settings, "--offline", "--packets", table, "--workers", 1, *options)
    wait_until(lambda: "replaying" in run.stderr, "the check")
    return run


def assert_unchecked_and_whole(result):
    assert result.summary["verdict"] == "unchecked" and result.summary["real"]["delivered"] == 1


@pytest.mark.faults
@pytest.mark.parametrize("fault", ["interrupt", "stop", "kill-host", "kill-client"])
def test_a_check_that_is_cut_short_leaves_the_run_whole_and_unchecked(skein, fault):
    run = start_long_check(skein)
    if fault == "interrupt":
        run.signal(signal.SIGINT)
    elif fault == "stop":
        skein("stop")
    elif fault == "kill-host":
        (host,) = [pid for pid in skein.processes() if is_child(pid, run.process.pid)]
        os.kill(host, signal.SIGKILL)
    else:
        run.process.kill()
        wait_until(lambda: not skein.processes(), "the host to end")
    if fault != "kill-client":
        assert_unchecked_and_whole(run.result(UNCHECKED))
    assert_unchecked_and_whole(fetched(skein))


def is_child(pid, parent):
    return f"\nPPid:\t{parent}\n" in Path(f"/proc/{pid}/status").read_text()


@pytest.mark.faults
def test_a_host_that_dies_during_the_check_leaves_the_run_whole_and_unchecked(machines):
    hosts = machines(3)
    hosts.start()
    run = start_long_check(hosts.skein, *hosts.options)
    hosts.kill(["h1"])
    assert_unchecked_and_whole(run.result(UNCHECKED))


@pytest.mark.faults
def test_a_clusters_checked_result_outlives_a_host(machines):
    hosts = machines(3)
    hosts.start()
    skein = hosts.skein
    skein.run_options = hosts.options
    result = send(skein, ring(50, background=LEAD), stream("e0", "e5", MS, 1000 * MS), hosts=3)
    assert result.summary["copies"] == 3 and len(skein("runs", "--json", *hosts.options).json()) == 1
    hosts.kill(["h0"])
    assert fetched(skein, *hosts.options, run=result.summary["run"]).summary == result.summary


def test_a_sampled_result_with_a_live_event_can_be_replayed_and_run_again(skein):
    """As a planned event, that one would need a larger sample."""
    change = {"known": "100 ms", "by": "test", "group": "g1", "up_rate": "9 Mbit/s"}
    settings = ring(182, isl={"rate": "10 Gbit/s"}, background=lumps(0.1), changes=[change])
    settings["traffic"][0]["size"] = "100 B"
    result = send(skein, settings, CALL[:100])
    assert skein("replay", result.folder, "--json").json()["identical"]


def test_a_replay_records_the_buckets_of_a_lead_only_in_the_exact_model(skein):
    result = send(skein, ring(50, background=LEAD), CALL[:100])
    options = "replay", result.folder, "--set", "record.buckets=true"
    assert "add --exact" in skein(*options, expect=BAD_INPUT).stderr
    skein(*options, "--exact", "--out", "again")
    assert Result(skein.folder / "again").table("buckets")


def test_a_sweep_checks_its_runs_and_names_their_settings(skein):
    file = skein.write(ring(20, apps=[{"on": "e0", "command": "ping -q -i 0.01 e5"}]))
    out = skein.folder / "study"
    skein("sweep", file, "--vary", "background.sample=1,0.5", "--out", out, expect=FINISHED)
    with (out / "sweep.csv").open() as table:
        whole, sampled = csv.DictReader(table)
    assert (whole["background"], sampled["background"]) == ("", "sample 0.5")
    assert whole["exact_check_most_delay_off_ns"] == "" and int(sampled["exact_check_most_delay_off_ns"]) < MS
    assert whole["synthetic_offered"] == sampled["synthetic_offered"]
    assert "sample 0.5" in (out / "sweep.html").read_text()


def test_an_offline_sweep_runs_only_the_exact_model(skein):
    out = skein.folder / "study"
    skein("sweep", skein.write(ring(99)), "--offline", "--vary", "background.sample=1,0.5", "--out", out)
    first, second = (json.loads(file.read_text()) for file in out.glob("runs/*/summary.json"))
    assert first["exact"] and second["exact"] and first["synthetic"] == second["synthetic"]


def test_a_run_is_inexact_if_chance_has_moved_a_long_queue(skein):
    """On average lumps change little there, but in any one run they do."""
    settings = ring(0, duration="1.5 s", isl={"rate": "1 Gbit/s", "queue": "200 ms"})
    settings["traffic"][0] |= {"rate": "2.5 Gbit/s", "size": "1200 B", "start": "1 s", "stop": "1.06 s"}
    packets = stream("e0", "e5", MS // 10, 1100 * MS, bytes=100)[10_000:]
    verdicts = set()
    for seed in 1, 2, 3:
        settings["seed"] = seed
        sampled = send(skein, settings | {"background": lumps(0.1)}, packets, expect=FINISHED)
        if abs(mean_wait_ns(sampled) - mean_wait_ns(send(skein, settings, packets))) > MS / 2:
            verdicts.add(sampled.summary["verdict"])
    assert verdicts == {"inexact"}
