"""Faults outside the steady middle of a run, and at the edge of the time allowed."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.program import DEGRADED, FINISHED, INCOMPLETE, LATE
from support.scenario import scenario
from support.threads import wait_for_cores_s
from support.trial import Trial, assert_fresh_run_works
from support.waiting import wait_until

pytestmark = pytest.mark.faults


@pytest.mark.parametrize("victim", ["h0", "h2"])
def test_a_host_that_dies_as_a_run_is_set_up_leaves_the_cluster_free(machines, victim):
    cluster = machines(3)
    cluster.start()
    disk = cluster.disks[victim]
    probed = str(
        next(disk.folder.rglob("store")).stat().st_ino
    )  # Any caller makes the host sync this folder.

    def synced():
        return [line for line in disk.sync_log.read_text().split("\n")[:-1] if line.split()[0] != probed]

    at_rest = synced()
    trial = Trial(cluster, 2)
    while synced() == at_rest and trial.run.status is None:
        pass
    trial.cut_power([victim])
    if result := trial.finish((1, DEGRADED, INCOMPLETE)):
        trial.check(result)
    else:
        assert victim in trial.run.stderr
    assert_fresh_run_works(cluster)


@pytest.mark.parametrize("victim, after_s", [("h0", 0), ("h1", 0.15), ("h0", 0.3), ("h2", 0.6)])
def test_a_host_that_dies_as_a_run_ends_costs_no_result(machines, victim, after_s):
    cluster = machines(4)
    trial = Trial(cluster, 4).wait_for_traffic()
    time.sleep(max(0, trial.summary["start_unix_ns"] / 1e9 + 4 + after_s - time.time()))
    trial.cut_power([victim])
    result = trial.finish((*FINISHED, DEGRADED))
    assert_fresh_run_works(cluster)
    trial.fetch()
    trial.check(result)


def wait_until_awake_for(seconds, cluster, names):
    """Silence counts only while the thread that judges it is not itself waiting for a core."""

    def awake():
        now = time.monotonic()
        return [now - wait_for_cores_s(cluster.hosts[name].process.pid, "mesh-heartbeat") for name in names]

    began = awake()
    while (left := seconds - min(now - then for now, then in zip(awake(), began))) > 0:
        time.sleep(left)


@pytest.mark.parametrize("seconds", [1.7, 1.95, 2.05, 2.3])
def test_a_pause_near_the_limit_is_either_late_or_a_loss(machines, seconds):
    cluster = machines(3)
    trial = Trial(cluster, 7).wait_for_traffic()
    victim = trial.random.choice(cluster.names)
    trial.pause([victim], seconds)
    if seconds >= 2.1:
        wait_until_awake_for(seconds, cluster, [name for name in cluster.names if name != victim])
    trial.resume()
    result = trial.finish((LATE, DEGRADED))
    trial.check(result)
    if result.summary["verdict"] == "late":
        assert seconds < 2.1 and result.summary["real"]["delivered"] == result.summary["real"]["offered"]
    assert_fresh_run_works(cluster)


@pytest.mark.parametrize("both_ways", [True, False], ids=["both-ways", "one-way"])
def test_a_cut_of_under_two_seconds_loses_no_host(machines, both_ways):
    """TCP retransmits about 1.5 s into a cut, and next at 3.1 s."""
    cluster = machines(3)
    trial = Trial(cluster, 7).wait_for_traffic()
    cluster.network.cut_for(["h1"], ["h0", "h2"], 1.85, both_ways)
    result = trial.finish(LATE)
    trial.check(result)
    assert result.summary["real"]["delivered"] == result.summary["real"]["offered"]


def start_an_empty_run(cluster):
    cluster.start()
    options = ("--hosts", len(cluster.names), "--sync", "exact")
    run = cluster.skein.start_run(scenario(duration="8 s"), *cluster.options, *options)
    cluster.skein.wait_for_run_time(run, 0.5, *cluster.options)
    return run


@pytest.mark.slow
def test_a_short_cut_loses_no_host_though_no_handshake_ends_in_time(machines):
    cluster = machines(2)
    run = start_an_empty_run(cluster)
    cluster.network.cut_for(["h0"], ["h1"], 1)
    cluster.network.drop_over(["h0", "h1"], ["h0", "h1"], 200)
    time.sleep(3)
    cluster.network.heal()
    assert not run.result().lost_hosts


@pytest.mark.slow
@pytest.mark.alone
def test_a_cut_of_nearly_the_timeout_loses_none_of_twelve_hosts_on_two_cores(machines):
    cluster = machines(12)
    for name in cluster.names:
        cluster.give_cores(name, sorted(os.sched_getaffinity(0))[:2])
    run = start_an_empty_run(cluster)
    cluster.network.cut_for(["h0"], cluster.names[1:], 1.95)
    assert not run.result().lost_hosts


def test_cuts_that_hit_each_retransmission_lose_no_host_and_stop_no_run(machines):
    """TCP would try at 1.5, 3.1 and 6.3 s, and next at 12.7 s. Two hosts have no detour."""
    cluster = machines(2)
    trial = Trial(cluster, 14, "--sync", "exact").wait_for_traffic()
    start = time.monotonic()
    for at, length in [(0, 1.8), (2.7, 1.0), (5.7, 1.4)]:
        time.sleep(max(0, start + at - time.monotonic()))
        cluster.network.cut_for(["h1"], ["h0"], length)
    result = trial.finish(LATE)
    trial.check(result)
    assert result.summary["stopped"] is None and result.summary["exact"]
    assert result.summary["real"]["delivered"] == result.summary["real"]["offered"]


def test_a_host_that_wakes_after_the_end_does_not_revive_the_run(machines):
    cluster = machines(3)
    trial = Trial(cluster, 4).wait_for_traffic()
    trial.pause(["h1"], 4)
    result = trial.finish(DEGRADED)
    with ThreadPoolExecutor() as pool:
        asked = [pool.submit(cluster.skein, "status", "--json", *cluster.options) for _ in range(3)]
        time.sleep(0.3)
        trial.resume()
        assert [answer.result().json()["running"] for answer in asked] == [False] * 3
    trial.check(result)
    assert_fresh_run_works(cluster)


def test_most_hosts_pausing_at_once_release_nothing_stale(machines):
    cluster = machines(3)
    trial = Trial(cluster, 10).wait_for_traffic()
    trial.pause(["h0", "h1"], 4)
    trial.resume()
    result = trial.finish(DEGRADED)
    assert result.lost_hosts == {"h0", "h1"}
    trial.check(result)
    assert_fresh_run_works(cluster)


def test_a_host_that_restarts_at_once_is_still_lost(machines):
    cluster = machines(3)
    trial = Trial(cluster, 7).wait_for_traffic()
    trial.cut_power(["h0"])
    cluster.start()
    assert trial.ask_status_at_deadline() == {"h0"}
    result = trial.finish(DEGRADED)
    trial.fetch()
    trial.check(result)
    assert_fresh_run_works(cluster)


def test_a_host_that_dies_with_unread_bytes_leaves_no_draft(machines):
    """Its kernel resets its connections, and the two that are left are no majority."""
    cluster = machines(5)
    trial = Trial(cluster, 8).wait_for_traffic()
    victims = ["h0", "h2", "h4"]
    cluster.signal(victims, signal.SIGSTOP)
    time.sleep(0.5)
    trial.kill(victims)
    trial.finish(DEGRADED)


def test_a_host_that_dies_with_unread_bytes_is_lost_before_its_timeout(machines):
    cluster = machines(2)
    Trial(cluster, 600, host_timeout="60 s").wait_for_traffic()
    cluster.signal(["h1"], signal.SIGSTOP)
    time.sleep(1)
    cluster.kill(["h1"])
    wait_until(lambda: "lost h1" in cluster.hosts["h0"].output, "the loss", timeout=30)


def test_hosts_die_one_after_another(machines):
    cluster = machines(5)
    trial = Trial(cluster, 11).wait_for_traffic()
    victims = trial.random.sample(cluster.names, 3)
    for victim in victims:
        trial.cut_power([victim])
        time.sleep(trial.random.uniform(0.5, 1.5))
    assert trial.ask_status_at_deadline() == set(victims)
    result = trial.finish(DEGRADED)
    assert_fresh_run_works(cluster)
    trial.fetch()
    trial.check(result)


def test_a_host_that_is_shut_down_in_mid_run_is_reported(machines):
    cluster = machines(3)
    trial = Trial(cluster, 7).wait_for_traffic()
    cluster.signal(["h1"], signal.SIGTERM)
    trial.note("kill", ["h1"])
    result = trial.finish(DEGRADED)
    cluster.hosts["h1"].wait()
    trial.check(result)
    assert_fresh_run_works(cluster)
