"""Every table and key counts what the packets' totals do, through stops, losses and partitions."""

import collections
import json

import pytest
from promises.result import Result
from support.offline import MS, send, stream, world
from support.program import DEGRADED
from support.scenario import endpoint
from support.trial import Trial
from support.waiting import wait_until
from test_path_buckets import crowded_antenna, load_of
from test_takeover import FROZEN, STORM, finish_soon_after


@pytest.mark.slow
@pytest.mark.faults
@pytest.mark.no_moves
def test_one_side_of_a_partition_supplies_each_table(machines):
    trial = Trial(
        machines(3), 600, "--sync", "exact", record={"hops": True, "buckets": True}
    ).wait_for_traffic()
    trial.cut(["h2"], ["h0", "h1"])
    wait_until(lambda: "routes avoid h0" in trial.machines.hosts["h2"].output, "h2 to go its own way")
    trial.machines.network.heal()
    result = finish_soon_after(trial, ["h2"])
    summary = result.summary
    down_ns = summary["takeovers"][0]["down_ns"]
    uplinks = [row for row in result.table("buckets") if row["bucket"] == "uplink"]
    assert {row["from"] for row in uplinks if row["time_ns"] >= down_ns} == {"london", "new-york"}
    delivered = summary["synthetic"]["delivered"] + summary["real"]["delivered"]
    assert sum(row["delivered"] for row in result.table("seconds")) == delivered


@pytest.mark.slow
@pytest.mark.faults
def test_notices_end_for_a_host_that_only_another_has_lost(machines):
    cluster = machines(3)
    heard = cluster.skein.folder / "heard"
    heard.touch()
    endpoints = [endpoint("london", host="h0", notices_of=["tokyo"]), endpoint("tokyo", host="h2")]
    apps = [{"on": "london", "command": f"curl -sN $SKEIN_API/notices?endpoint=tokyo >> {heard}"}]
    trial = Trial(cluster, 600, handover={"policy": "spread"}, endpoints=endpoints, apps=apps)
    wait_until(lambda: "tokyo" in heard.read_text(), "a notice")
    trial.part(["h1"], ["h2"])

    def last_notice():
        notices = map(json.loads, heard.read_text().split("\n")[:-1])
        return next((each for each in notices if (each["kind"], each["to"]) == ("done", None)), None)

    last = wait_until(last_notice, "the notice that it has no link")
    cluster.network.heal()
    trial.ask("stop")
    rows = [row for row in trial.finish(DEGRADED).table("notices") if row["endpoint"] == "tokyo"]
    assert rows[-1]["at_ns"] == last["at_ns"]


@pytest.mark.slow
@pytest.mark.faults
@pytest.mark.parametrize("settings", [FROZEN, STORM], ids=["frozen", "among-handovers"])
@pytest.mark.no_moves
def test_skipped_births_are_those_of_the_whole_sky(machines, settings):
    trial = Trial(machines(3), 12, "--sync", "exact", **settings).wait_for_traffic()
    trial.cut(["h2"], ["h0", "h1"])
    result = trial.finish(DEGRADED)
    trial.skein("replay", result.folder, "--out", "replayed", expect=DEGRADED)
    skipped = Result(trial.skein.folder / "replayed").summary["synthetic"]["skipped"]
    assert result.summary["synthetic"]["skipped"] == skipped > 0


@pytest.mark.slow
@pytest.mark.faults
def test_a_lost_hosts_applications_are_all_listed(machines):
    commands = {"done": "true", "failed": "sleep 0.5; false", "running": "sleep 600"}
    apps = [{"name": name, "on": "tokyo", "command": command} for name, command in commands.items()]
    trial = Trial(machines(3), 600, apps=apps)
    assert trial.endpoint_of["h2"] == "tokyo"
    trial.skein.wait_for_run_time(trial.run, 0, *trial.machines.options)
    wait_until(lambda: trial.ask("status", "--json").json()["apps"], "the failure")
    now = trial.ask("status", "--json").json()["time_ns"] / 1e9
    trial.skein.wait_for_run_time(trial.run, now + 2, *trial.machines.options)
    trial.kill(["h2"])
    trial.ask("stop")
    listed = [(app["name"], app["status"], "lost" in app) for app in trial.finish(DEGRADED).summary["apps"]]
    assert listed == [("done", 0, False), ("failed", 1, False), ("running", None, True)]


def test_a_stopped_runs_buckets_end_with_its_traffic(skein):
    settings = crowded_antenna(record={"buckets": True}, duration="600 s", grace="1 s")
    settings.update(events=[], time={"dilation": 0, "epoch": "10 s"})
    settings["apps"].append({"on": "madrid", "command": "trap '' INT; sleep 600"})
    client = skein.start_run(settings)
    skein.wait_for_run_time(client, 1)
    wait_until(lambda: skein("status", "--json").json()["real"]["delivered"] > 100, "pings")
    skein("stop")
    result = client.result()
    skein("replay", result.folder, "--out", "replayed", expect=None)
    replayed = Result(skein.folder / "replayed").table("buckets")
    assert max(row["time_ns"] + row["span_ns"] for row in replayed) == result.summary["stopped"]["time_ns"]
    for rows in result.table("buckets"), replayed:
        assert load_of([row for row in rows if row["bucket"] == "gateway_uplink"]) == pytest.approx(
            0.2, rel=0.1
        )


@pytest.mark.parametrize("discipline", ["tail_drop", "fq_codel"])
def test_a_packet_that_waited_for_an_antenna_that_turned_passes_its_router_once(skein, discipline):
    settings = world(
        duration="4 s",
        time={"dilation": 100, "epoch": "20 ms"},
        handover={"slot": "20 s"},
        gateway={"antennas": 1, "rate": "2 Mbit/s", "queue": "300 ms", "discipline": discipline},
    )
    packets = [packet for ends in ("av", "va") for packet in stream(*ends, 4 * MS, 3000 * MS)]
    result = send(skein, settings, packets)
    came = collections.Counter(hop["to"] for hop in result.table("hops"))
    for row in result.table("nodes"):
        assert came[row["node"]] - row["no_link"] <= row["packets"] <= came[row["node"]]
    assert send(skein, settings, packets, hosts=3).table("nodes") == result.table("nodes")
