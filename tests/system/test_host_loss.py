"""Hosts die or stall in the middle of a run."""

import re
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.program import DEGRADED, INCOMPLETE, LATE
from support.scenario import background_load
from support.trial import Trial, assert_fresh_run_works
from support.waiting import wait_until

pytestmark = [pytest.mark.faults, pytest.mark.no_moves]

STORM = {
    **background_load(packets_per_s=10_000, terminals=20_000),
    "time": {"dilation": 200, "epoch": "100 ms"},
    "handover": {"slot": "40 s"},
    "terminal": {"min_elevation": 10},
}

# A host waits for a cell's queues at each of its handovers.
TOWNS = [{"name": f"t{n}", "count": 5, "lat": 40, "lon": 30 * n, "radius": "10 km"} for n in range(6)]
CELLS = {
    **STORM,
    "terminals": STORM["terminals"] + TOWNS,
    "cells": [{"members": town["name"], "up_rate": "1 Mbit/s", "down_rate": "1 Mbit/s"} for town in TOWNS],
    "traffic": [
        *STORM["traffic"],
        {"from": [town["name"] for town in TOWNS], "to": "users", "rate": "9 Mbit/s"},
    ],
}


def newest_heard_before(evidence, instant):
    """When it was sent. That is how far the run had got, which on busy cores is well behind the clock."""
    return max(
        evidence.run_time(datagram.sender, datagram.sent.before)
        for datagram in evidence.datagrams
        for receiver, received in datagram.receipts
        if datagram.sent and evidence.run_time(receiver, received.at) < instant
    )


def assert_loss_is_accounted_for(trial, result, victims):
    evidence = trial.check(result)
    assert result.lost_hosts == set(victims)
    assert result.summary["synthetic"]["host_lost"] > 0 and result.summary["real"]["host_lost"] > 0
    fault = result.run_time(evidence.record.faults[0].unix_ns)
    for victim in victims:
        host = result.hosts[victim]
        assert any(node.startswith("s/") for node in host["nodes_down"])
        assert re.search(rf"{victim}\b.*down|down.*{victim}\b", trial.run.stderr), "not in the progress line"
        for lost in host["endpoints_down"]:
            assert lost["unrecorded_after_ns"] > fault - 1e9, "its entries were not streamed to another host"
    # Losing a host costs only what was in flight by then, and what needed that host afterwards.
    first_lost = min(row["sent_ns"] for row in result.packets if row["fate"] == "host_lost")
    assert first_lost > newest_heard_before(evidence, fault) - 0.9e9


@pytest.mark.parametrize(
    "hosts, victims, settings",
    [
        pytest.param(3, ["h1"], {}, id="one"),
        pytest.param(3, ["h0"], {}, id="the-clients-own"),
        pytest.param(5, ["h1", "h2"], {}, id="two-at-once"),
        pytest.param(3, ["h2"], STORM, id="in-a-handover-storm"),
        pytest.param(3, ["h2"], CELLS, id="with-cells"),
    ],
)
def test_a_killed_host_degrades_the_run(machines, hosts, victims, settings):
    cluster = machines(hosts)
    trial = Trial(cluster, 7, **settings).wait_for_traffic()
    trial.kill(victims)
    assert trial.ask_status_at_deadline() == set(victims)
    result = trial.finish(DEGRADED)
    assert max(row["sent_ns"] for row in result.packets) > 6.5e9, "the others did not carry on"

    assert_fresh_run_works(cluster)
    trial.fetch()
    assert_loss_is_accounted_for(trial, result, victims)


def test_a_host_that_comes_back_stays_down_until_the_run_is_over(machines):
    cluster = machines(3)
    trial = Trial(cluster, 7).wait_for_traffic()
    trial.kill(["h1"])
    assert trial.ask_status_at_deadline() == {"h1"}
    cluster.start()

    def watch():
        while (status := cluster.skein("status", "--json", *cluster.options).json())["running"]:
            assert {host["name"] for host in status["hosts"] if host["state"] == "down"} == {"h1"}

    with ThreadPoolExecutor() as pool:
        for watcher in [pool.submit(watch) for _ in range(4)]:
            watcher.result()
    trial.check(trial.finish(DEGRADED))


@pytest.mark.parametrize(
    "near, far, down, heals",
    [
        pytest.param(["h0"], ["h1", "h2", "h3"], {"h0"}, False, id="the-clients-own"),
        pytest.param(["h0"], ["h1", "h2"], {"h0"}, False, id="from-some"),
        pytest.param(["h0", "h1"], ["h2", "h3"], {"h2", "h3"}, False, id="in-halves"),
        pytest.param(["h0", "h1"], ["h2", "h3"], {"h2", "h3"}, True, id="in-halves-that-rejoin"),
    ],
)
def test_status_names_the_side_of_a_partition_that_the_result_will(machines, near, far, down, heals):
    trial = Trial(machines(4), 7).wait_for_traffic()
    trial.part(near, far)
    assert trial.ask_status_at_deadline() == down
    if heals:
        trial.machines.network.heal()
    # To the very end, which the sides reach at different times.
    while (status := trial.ask("status", "--json").json())["running"]:
        assert {host["name"] for host in status["hosts"] if host["state"] == "down"} == down
    result = trial.finish(DEGRADED)
    assert result.lost_hosts == down
    if heals:
        trial.check(result)
    shown = re.findall(r"degraded: (.*) down", trial.run.stderr)
    assert {name for line in shown for name in line.split(", ")} == down, "in the progress line"


def test_one_copy_is_kept_but_not_called_saved(machines):
    cluster = machines(2)
    trial = Trial(cluster, 6).wait_for_traffic()
    trial.cut_power(["h0"])
    assert trial.ask_status_at_deadline() == {"h0"}
    result = trial.finish(INCOMPLETE)
    assert "not saved" in trial.run.stdout
    assert_loss_is_accounted_for(trial, result, ["h0"])

    assert_fresh_run_works(cluster)
    cluster.cut_power(["h1"])
    assert trial.fetch().summary["verdict"] == "degraded", "the one copy was not replicated"


def test_on_host_loss_stop_ends_the_run(machines):
    cluster = machines(3)
    trial = Trial(cluster, 100, on_host_loss="stop").wait_for_traffic()
    trial.kill(["h1"])
    result = trial.finish(DEGRADED)
    trial.check(result)
    assert max(row["sent_ns"] for row in result.packets) < result.hosts["h1"]["down_at_ns"] + 2e9
    assert_fresh_run_works(cluster)


def test_status_reports_the_loss_while_a_stopped_run_drains_with_no_real_packets(machines):
    cluster = machines(3)
    trial = Trial(cluster, 100, on_host_loss="stop", apps=[], terminal={"access_delay": "3 s"})
    trial.summary = trial.skein.wait_for_run_time(trial.run, 1, *cluster.options)
    trial.kill(["h1"])
    assert trial.ask_status_at_deadline() == {"h1"}
    wait_until(lambda: not trial.ask("status", "--json").json()["running"], "the run's end")
    result = trial.finish(DEGRADED)
    assert not result.packets
    assert result.summary["time_ns"] > result.summary["stopped"]["time_ns"] + 4e9
    trial.check(result)


def test_the_run_outlives_its_client(machines):
    cluster = machines(3)
    trial = Trial(cluster, 4).wait_for_traffic()
    trial.run.signal(signal.SIGKILL)
    wait_until(
        lambda: [run["state"] for run in trial.ask("runs", "--json").json()] == ["saved"], "the result"
    )
    result = trial.fetch()
    trial.check(result)
    assert result.summary["verdict"] in ("valid", "usable", "late")
    assert max(row["sent_ns"] for row in result.packets) > 3.5e9


@pytest.mark.parametrize(
    "seconds, settings", [pytest.param(0.3, {}, id="calm"), pytest.param(1, STORM, id="in-a-handover-storm")]
)
def test_a_short_pause_is_late_and_loses_nothing(machines, seconds, settings):
    cluster = machines(3)
    trial = Trial(cluster, 5, **settings).wait_for_traffic()
    trial.pause([trial.random.choice(cluster.names)], seconds)
    trial.resume()
    result = trial.finish(LATE)
    trial.check(result)
    for kind in ("real", "synthetic"):
        assert result.summary[kind]["delivered"] == result.summary[kind]["offered"] > 0
    assert result.summary["real"]["late"] > 0
    assert result.summary["releases"]["max_late_ns"] > 250e6
    assert_fresh_run_works(cluster)


def test_short_pauses_of_two_hosts_do_not_add_up(machines):
    trial = Trial(machines(3), 6, "--sync", "exact").wait_for_traffic()
    trial.pause(["h0"], 1.4)
    time.sleep(1.3)
    trial.pause(["h1"], 1.3)
    time.sleep(0.1)
    trial.machines.signal(["h0"], signal.SIGCONT)
    trial.resume()
    result = trial.finish(LATE)
    trial.check(result)
    assert result.summary["real"]["delivered"] == result.summary["real"]["offered"] > 0


@pytest.mark.parametrize(
    "victim, seconds",
    [pytest.param("h1", 14, id="wakes-during-the-run"), pytest.param("h0", 6, id="the-clients-own")],
)
def test_a_long_pause_loses_the_host_and_nothing_stale_follows(machines, victim, seconds):
    cluster = machines(3)
    trial = Trial(cluster, seconds).wait_for_traffic()
    trial.pause([victim], 10)
    assert trial.ask_status_at_deadline() == {victim}
    trial.resume()
    result = trial.finish(DEGRADED)

    assert_fresh_run_works(cluster)
    trial.fetch()
    assert_loss_is_accounted_for(trial, result, [victim])
