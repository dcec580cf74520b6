"""Limits on time and room that a stall must not use up."""

import time

import pytest
from support.program import DEGRADED, LATE
from support.ring import ring
from support.scenario import endpoint, scenario
from support.waiting import wait_until


@pytest.mark.alone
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


@pytest.mark.alone
def test_exec_waits_for_a_host_that_is_slow_to_answer_its_call(skein, local_cluster):
    cluster = local_cluster(1)
    run = skein.start_run(scenario(duration="10 min"), *cluster.options)
    skein.wait_for_run_time(run, 0.2, *cluster.options)
    with cluster.paused("h0"):
        command = skein.start("exec", *cluster.options, "london", "--", "sh", "-c", "echo ran >>times")
        time.sleep(7)
    command.wait(0)
    assert (skein.folder / "times").read_text() == "ran\n"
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
        asked = time.monotonic()
        assert "h2" in skein("exec", *cluster.options, "london", "--", "true", expect=1).stderr
        assert time.monotonic() - asked < 30, "it waited as for a host that is only busy"
    skein("stop", *cluster.options)
    run.wait(DEGRADED)


@pytest.mark.alone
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
