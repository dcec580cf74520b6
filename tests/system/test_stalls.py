"""Stalls that a run rides out: those of all its hosts, and those under its `host_timeout`."""

import contextlib
import signal
import time
from pathlib import Path

import pytest
from support.program import DEGRADED, LATE
from support.scenario import endpoint, scenario
from support.threads import threads_of
from support.trial import Trial
from support.waiting import wait_until

pytestmark = pytest.mark.faults


def finish_late_but_whole(trial, stalled, seconds):
    result = trial.finish(LATE)
    trial.check(result)
    summary = result.summary
    assert summary["stopped"] is None and summary["exact"]
    for kind in ("real", "synthetic"):
        assert summary[kind]["delivered"] == summary[kind]["offered"] > 0
    assert {stall["host"] for stall in summary["stalls"] if stall["length_ns"] > 0.9e9 * seconds} == set(
        stalled
    )
    for name in stalled:
        assert [reason for reason in summary["reasons"] if name in reason and "stood still for" in reason]
    return result


@pytest.mark.parametrize("hosts", [1, 3])
def test_a_run_catches_up_after_a_stall_of_every_host(skein, machines, hosts):
    cluster = machines(3)
    stalled = cluster.names[:hosts]
    places = [{"name": name, "lat": 50, "lon": at} for at, name in enumerate(["london", "new-york", "tokyo"])]
    settings = {"endpoints": places} if hosts == 1 else {}
    trial = Trial(cluster, 10, "--hosts", hosts, "--sync", "exact", **settings).wait_for_traffic()
    trial.pause(stalled, 6)
    trial.resume()
    result = finish_late_but_whole(trial, stalled, 6)
    skein("replay", result.folder, expect=(0, LATE))
    offline = skein.run({**trial.scenario, "apps": []}, "--offline", "--hosts", hosts)
    assert result.summary["synthetic"]["offered"] == offline.summary["synthetic"]["offered"]


def test_the_client_waits_for_hosts_that_all_get_no_core(skein, local_cluster):
    cluster = local_cluster(3)
    run = skein.start_run(scenario(duration="8 s"), *cluster.options)
    skein.wait_for_run_time(run, 0.2, *cluster.options)
    with cluster.paused("h0"), cluster.paused("h1"), cluster.paused("h2"):
        wait_until(lambda: "stand still" in run.stderr, "the client to notice")
        time.sleep(6)  # Past its patience with hosts that are out of reach.
    result = run.result(LATE)
    assert result.summary["stopped"] is None and not result.lost_hosts


def stall_in_the_set_up(skein, local_cluster, hosts, **settings):
    cluster = local_cluster(hosts)
    children = Path(f"/proc/{cluster.pid('h0')}/task")

    def child_count():
        with contextlib.suppress(OSError):
            return sum(len(path.read_text().split()) for path in children.glob("*/children"))

    at_rest = wait_until(lambda: (count := child_count()) is not None and [count], "its children")[0]
    places = [{"name": f"e{at}", "lat": 50, "lon": at / 10} for at in range(60)]
    run = skein.start_run(
        scenario(duration="2 s", endpoints=places, **settings), *cluster.options, "--hosts", hosts
    )
    wait_until(lambda: (child_count() or 0) > at_rest or run.status is not None, "the set-up")
    with contextlib.ExitStack() as pauses:
        for host in range(hosts):
            pauses.enter_context(cluster.paused(f"h{host}"))
        time.sleep(9)  # Past its patience with a host that is out of reach.
    return run.result()


def test_the_client_waits_for_the_only_host_while_it_sets_a_run_up(skein, local_cluster):
    assert stall_in_the_set_up(skein, local_cluster, 1).summary["stopped"] is None


def test_the_client_waits_for_two_hosts_that_stall_in_the_set_up(skein, local_cluster):
    assert not stall_in_the_set_up(skein, local_cluster, 2, host_timeout="60 s").lost_hosts


def test_a_stall_of_every_host_in_the_set_up_may_outlast_the_timeout(skein, local_cluster):
    assert not stall_in_the_set_up(skein, local_cluster, 2).lost_hosts


def start_to_rehearse(skein, cluster, **settings):
    cluster.start()
    run = skein.start_run(scenario(duration="1 s", **settings), *cluster.options, "--hosts", 2)
    pid = cluster.hosts["h1"].process.pid
    wait_until(lambda: any(thread.name == "skein-worker" for thread in threads_of(pid)), "the rehearsal")
    return run


def test_the_client_waits_for_hosts_that_all_stall_in_the_rehearsal(skein, machines):
    cluster = machines(2)
    run = start_to_rehearse(skein, cluster)
    cluster.signal(cluster.names, signal.SIGSTOP)
    time.sleep(11)  # Past its patience with the rehearsal, and then with a call of the roll.
    cluster.signal(cluster.names, signal.SIGCONT)
    assert [host["state"] for host in run.result().summary["hosts"]] == ["up", "up"]


def test_the_death_of_a_named_host_in_the_rehearsal_is_not_bad_input(skein, machines):
    cluster = machines(2)
    run = start_to_rehearse(skein, cluster, endpoints=[endpoint("london", host="h1")])
    run.signal(signal.SIGSTOP)
    cluster.kill(["h1"])
    run.signal(signal.SIGCONT)
    assert "h1" in run.wait(1).stderr.splitlines()[-1]


def test_a_death_in_a_stall_of_every_host_costs_only_that_host(machines):
    cluster = machines(3)
    trial = Trial(cluster, 7).wait_for_traffic()
    trial.pause(cluster.names, 3)
    trial.kill(["h0"])
    trial.resume()
    result = trial.finish(DEGRADED)
    trial.check(result)
    assert result.lost_hosts == {"h0"} and result.summary["stopped"] is None


def test_a_host_that_wakes_too_late_is_not_lost_while_the_others_stand_still(skein, local_cluster):
    cluster = local_cluster(3)
    run = skein.start_run(scenario(duration="600 s"), *cluster.options, "--hosts", 3)
    skein.wait_for_run_time(run, 0.2, *cluster.options)
    with cluster.paused("h2"):
        with cluster.paused("h0"), cluster.paused("h1"):
            time.sleep(4)
        wait_until(lambda: "h2 down" in run.stderr, "the loss")
    time.sleep(1)  # For h2 to record its pause.
    run.signal(signal.SIGINT)
    summary = run.result(DEGRADED).summary
    stall = max(
        (each for each in summary["stalls"] if each["host"] == "h0"), key=lambda each: each["length_ns"]
    )
    assert summary["hosts"][2]["down_at_ns"] > stall["time_ns"] + stall["length_ns"]


def test_a_long_timeout_rides_out_one_hosts_stall(machines):
    trial = Trial(machines(3), 11, "--sync", "exact", host_timeout="30 s").wait_for_traffic()
    trial.pause(["h0"], 7)
    trial.resume()
    finish_late_but_whole(trial, ["h0"], 7)


@pytest.mark.slow
@pytest.mark.no_moves
def test_a_death_that_only_one_host_notices_at_once_stops_no_run(skein, machines):
    cluster = machines(3)
    cluster.start()
    settings = scenario(duration="600 s", host_timeout="7 s")
    run = skein.start_run(settings, *cluster.options, "--hosts", 3)
    skein.wait_for_run_time(run, 0.2, *cluster.options)
    cluster.network.cut(["h2"], ["h1"])
    cluster.kill(["h2"])
    wait_until(lambda: skein("status", "--json", *cluster.options).json().get("takeovers"), "the takeover")
    run.signal(signal.SIGINT)
    assert run.result(DEGRADED).summary["stopped"]["reason"] == "asked"


def test_a_short_timeout_gives_up_a_silent_host_sooner(machines):
    cluster = machines(3)
    trial = Trial(cluster, 5, host_timeout="1 s").wait_for_traffic()
    cluster.signal(["h0"], signal.SIGSTOP)
    trial.note("pause", ["h0"])
    wait_until(lambda: "h0 down" in trial.run.stderr, "the loss")
    cluster.signal(["h0"], signal.SIGCONT)
    result = trial.finish(DEGRADED)
    assert result.lost_hosts == {"h0"} and result.summary["host_timeout_ns"] == 1e9
    trial.check(result)


@pytest.mark.parametrize("value", ["0.19 s", "61 s"])
def test_a_timeout_out_of_range_is_refused(skein, value):
    refusal = skein("check", skein.write(scenario(host_timeout=value)), expect=2).stderr
    assert "host_timeout" in refusal and "0.2 s" in refusal and "60 s" in refusal
