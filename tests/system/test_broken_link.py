"""Two hosts cannot reach each other, and others can reach both."""

import re

import pytest
from support.program import DEGRADED, FINISHED
from support.trial import Trial
from support.waiting import wait_until

pytestmark = pytest.mark.faults


def ways_to(cluster, dialer, peer):
    return re.findall(rf"{peer} is now reached (?:by way of )?(\w+)", cluster.hosts[dialer].output)


def run_on(trial, seconds):
    now = trial.ask("status", "--json").json()["time_ns"] / 1e9
    trial.skein.wait_for_run_time(trial.run, now + seconds, *trial.machines.options)


def assert_whole(trial):
    result = trial.finish(FINISHED)
    trial.check(result)
    assert not result.lost_hosts and result.summary["exact"]
    assert result.summary["real"]["host_lost"] == result.summary["synthetic"]["host_lost"] == 0


@pytest.mark.parametrize("both_ways", [True, False], ids=["both-ways", "one-way"])
def test_a_link_that_breaks_for_good_loses_no_host_and_holds_up_no_change(machines, both_ways):
    trial = Trial(machines(3), 600, "--sync", "exact").wait_for_traffic()
    trial.cut(["h0"], ["h1"], both_ways)
    trial.ask("event", "--json", "node=s/0/0", "down=true", "for=1s", expect=0)
    assert trial.ask_status_at_deadline() == set()
    trial.ask("stop")
    assert_whole(trial)


def test_streams_go_by_another_host_when_their_relay_dies_and_back_when_the_link_mends(machines):
    cluster = machines(4)
    trial = Trial(cluster, 600, "--sync", "exact").wait_for_traffic()
    trial.cut(["h0"], ["h1"])
    wait_until(lambda: ways_to(cluster, "h1", "h0"), "a relay")
    relay = ways_to(cluster, "h1", "h0")[-1]
    trial.kill([relay])
    assert trial.ask_status_at_deadline() == {relay}
    cluster.network.heal()
    wait_until(lambda: ways_to(cluster, "h1", "h0")[-1] == "directly", "the link's return")
    run_on(trial, 0.5)
    trial.ask("stop")
    result = trial.finish(DEGRADED)
    trial.check(result)
    assert result.lost_hosts == {relay}
