"""Two hosts cannot reach each other, and others can reach both."""

import re
import signal
import time

import pytest
from support.program import DEGRADED, FINISHED
from support.scenario import endpoint, scenario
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


def test_a_link_that_is_reset_goes_by_a_relay(machines):
    cluster = machines(3)
    trial = Trial(cluster, 600, "--sync", "exact").wait_for_traffic()
    cluster.network.reset(["h1"], ["h2"])
    trial.note("cut", ["h1"], others=["h2"])
    assert trial.ask_status_at_deadline() == set()
    trial.ask("stop")
    assert_whole(trial)
    assert ways_to(cluster, "h2", "h1") == ["h0"]


def test_resets_for_less_than_the_timeout_need_no_relay(machines):
    cluster = machines(2)
    trial = Trial(cluster, 600, "--sync", "exact", host_timeout="30 s").wait_for_traffic()
    cluster.network.reset(["h0"], ["h1"])
    time.sleep(1)
    cluster.network.heal()
    run_on(trial, 1)
    trial.ask("stop")
    assert_whole(trial)


@pytest.mark.parametrize(
    "stream, verdict, may_call",
    [(1, "drop", True), (2, "drop", False), (3, "reject with tcp reset", True)],
    ids=["dropped", "dropped-with-new-calls", "reset"],
)
def test_one_firewalled_stream_loses_no_host(machines, stream, verdict, may_call):
    cluster = machines(3)
    trial = Trial(cluster, 600, "--sync", "exact").wait_for_traffic()
    port = cluster.streams("h1", "h0")[stream]
    if not may_call:
        cluster.network.bar_calls(["h0", "h1"], ["h0", "h1"], 600)
    cluster.network.bar_ports([port], verdict)
    run_on(trial, 4)
    trial.ask("stop")
    assert_whole(trial)


def test_lost_heartbeats_lose_no_host_while_other_streams_pass(machines):
    """A full link does this by chance: it drops a few heartbeats running, and no call connects in time."""
    cluster = machines(2)
    trial = Trial(cluster, 600, "--sync", "exact").wait_for_traffic()
    heartbeats = cluster.streams("h1", "h0")[0]
    cluster.network.bar_calls(["h0", "h1"], ["h0", "h1"], 4)
    cluster.network.bar_ports([heartbeats])
    run_on(trial, 6)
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


@pytest.mark.slow
@pytest.mark.parametrize("sender, receiver", [("h1", "h2"), ("h2", "h1")])
def test_a_link_that_drops_only_large_packets_goes_by_a_relay(skein, machines, sender, receiver):
    cluster = machines(3)
    cluster.start()
    settings = scenario(
        duration="6 s",
        endpoints=[endpoint("london", host="h1"), endpoint("rome", host="h2")],
        apps=[{"on": "london", "command": "ping -q -i 0.05 -s 1400 rome"}],
    )
    run = skein.start_run(settings, *cluster.options, "--hosts", 3, "--sync", "exact")
    skein.wait_for_run_time(run, 0.5, *cluster.options)
    cluster.network.drop_over([sender], [receiver], 1400)
    result = run.result(timeout=60)
    real = result.summary["real"]
    assert not result.lost_hosts and real["delivered"] == real["offered"] > 0


@pytest.mark.slow
@pytest.mark.parametrize("others, copies", [(["h1", "h2"], 2), (["client"], 3)], ids=["hosts", "client"])
def test_a_run_is_saved_though_one_host_passes_no_full_size_packet(skein, machines, others, copies):
    cluster = machines(3)
    cluster.start()
    run = skein.start_run(scenario(duration="600 s"), *cluster.options, "--hosts", 3, "--sync", "exact")
    skein.wait_for_run_time(run, 0.5, *cluster.options)
    cluster.network.drop_over(["h0"], others, 1300)
    cluster.network.drop_over(others, ["h0"], 1300)
    run.signal(signal.SIGINT)
    run.result(None, timeout=180)
    assert re.search(f"^saved: .*, {copies} copies", run.stdout, re.MULTILINE), str(run)
