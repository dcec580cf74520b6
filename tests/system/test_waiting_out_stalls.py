"""Limits on time and room that a stall must not use up."""

import time

import pytest
from support.program import DEGRADED, LATE
from support.ring import ring
from support.scenario import background_load, endpoint, scenario
from support.waiting import wait_until


def test_exec_outlasts_a_stall_that_the_run_rides_out(skein, local_cluster):
    cluster = local_cluster(1)
    run = skein.start_run(scenario(duration="10 min"), *cluster.options)
    skein.wait_for_run_time(run, 0.2, *cluster.options)
    script = "echo first; until [ -e woken ]; do sleep 0.05; done; echo last; exit 42"
    command = skein.start("exec", *cluster.options, "london", "--", "sh", "-c", script)
    wait_until(lambda: "first" in command.stdout, "the command")
    with cluster.paused("h0"):
        time.sleep(9)
    (skein.folder / "woken").touch()
    assert command.wait(42).stdout.split() == ["first", "last"]
    skein("stop", *cluster.options)
    run.wait(LATE)


@pytest.mark.faults
def test_exec_ends_once_the_run_has_lost_its_hung_host(skein, local_cluster):
    cluster = local_cluster(3)
    run = skein.start_run(
        scenario(duration="10 min", endpoints=[endpoint("london", host="h2")]), *cluster.options
    )
    skein.wait_for_run_time(run, 0.2, *cluster.options)
    command = skein.start("exec", *cluster.options, "london", "--", "sh", "-c", "echo first; sleep 600")
    wait_until(lambda: "first" in command.stdout, "the command")
    with cluster.paused("h2"):
        assert "h2" in command.wait(1).stderr
    skein("stop", *cluster.options)
    run.wait(DEGRADED)


def test_a_hosts_stall_does_not_count_against_its_controller(skein, local_cluster):
    cluster = local_cluster(1)
    script = "read -r _; touch asked; until [ -e woken ]; do sleep 0.05; done; sleep 0.2; echo '{}'"
    routing = {"controller": script, "timeout": "5 s"}
    run = skein.start_run(ring(routing=routing), *cluster.options, "--offline")
    wait_until((skein.folder / "asked").exists, "the first view")
    with cluster.paused("h0"):
        time.sleep(5.5)
    (skein.folder / "woken").touch()
    assert not run.result().summary["apps"][0]["failed"]


@pytest.mark.busy
def test_in_loose_order_a_host_waits_for_a_peer_once_much_has_piled_up_for_it(skein, local_cluster):
    cluster = local_cluster(2)
    settings = scenario(duration="20 s", host_timeout="60 s", **background_load(packets_per_s=600_000))
    run = skein.start_run(settings, *cluster.options, "--sync", "loose")
    skein.wait_for_run_time(run, 0.2, *cluster.options)
    with cluster.paused("h1"):
        time.sleep(18)
    result = run.result(LATE)
    assert result.summary["stopped"] is None
    lags = [row["applied_ns"] - row["due_ns"] for row in result.table("epochs") if row["host"] == "h0"]
    assert max(lags) > 3e9


def test_the_client_waits_for_one_host_of_two_that_stalls_in_the_set_up(skein, local_cluster):
    cluster = local_cluster(2)
    script = "read -r _; touch asked; until [ -e woken ]; do sleep 0.05; done; echo '{}'"
    settings = ring(duration="5 s", routing={"controller": script}, endpoints=[], host_timeout="60 s")
    run = skein.start_run(settings, *cluster.options, "--hosts", 2)
    wait_until((skein.folder / "asked").exists, "the controller, for which the start waits")
    with cluster.paused("h0"):
        time.sleep(9)
    (skein.folder / "woken").touch()
    assert not run.result().lost_hosts
