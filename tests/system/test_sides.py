"""Which hosts are down, and whose log of changes the result has, after faults that split no clean sides."""

import signal
import time

import pytest
from support.network import needs_delay_line
from support.program import DEGRADED, INCOMPLETE
from support.scenario import PLACES, endpoint, scenario
from support.trial import Trial
from support.waiting import wait_until

pytestmark = [pytest.mark.faults, pytest.mark.no_moves]


def take_an_event(trial):
    return trial.ask("event", "--json", "node=s/0/0", "down=true", "for=1s").json()["at_ns"]


def events_in(result):
    changes = result.scenario.get("changes", [])
    return [(change["known"], change["at"]) for change in changes if change["by"] == "skein event"]


def logged_times(holds_from):
    """With the default queues, a change to a satellite holds one epoch after it is known."""
    at_ms = holds_from // 10**6
    return f"{at_ms - 100} ms", f"{at_ms} ms"


def test_two_broken_links_leave_two_hosts_up(machines):
    trial = Trial(machines(4), 60).wait_for_traffic()
    holds_from = take_an_event(trial)
    trial.part(["h0"], ["h1"])
    trial.part(["h2"], ["h3"])
    assert trial.ask_status_at_deadline() == {"h1", "h3"}
    trial.machines.network.heal()
    trial.ask("stop")
    result = trial.finish(DEGRADED)
    trial.check(result)
    assert result.lost_hosts == {"h1", "h3"}
    assert events_in(result) == [logged_times(holds_from)]


@pytest.mark.parametrize("cut_off", [[], ["h0"]], ids=["whole", "split"])
def test_an_answered_event_outlasts_a_power_cut_on_every_host(machines, cut_off):
    """A host that is cut off has the longest log: the loss of each of the others."""
    cluster = machines(4)
    trial = Trial(cluster, 60).wait_for_traffic()
    if cut_off:
        trial.cut(cut_off, ["h1", "h2", "h3"])
        assert trial.ask_status_at_deadline() == set(cut_off)
        time.sleep(1)
    holds_from = take_an_event(trial)
    cluster.cut_power(cluster.names)
    trial.run.wait(None)
    cluster.network.heal()
    cluster.start()
    assert events_in(trial.fetch()) == [logged_times(holds_from)]


@pytest.mark.parametrize("on_host_loss", ["continue", "stop"])
def test_a_host_that_finishes_and_restarts_keeps_its_side(machines, on_host_loss):
    """h0 wins the tie. An application keeps h1 in the run meanwhile."""
    cluster = machines(2)
    release = cluster.skein.folder / "release"
    command = f"trap '' INT; until [ -e {release} ]; do sleep 0.1; done"
    apps = [{"on": "new-york", "command": command}]
    trial = Trial(cluster, 6, grace="60 s", on_host_loss=on_host_loss, apps=apps)
    assert trial.endpoint_of["h1"] == "new-york"
    run = cluster.skein.wait_for_run_time(trial.run, 1, *cluster.options)["run"]
    trial.cut(["h0"], ["h1"])
    assert trial.ask_status_at_deadline() == {"h1"}
    cluster.network.heal()
    wait_until(lambda: any(cluster.disks["h0"].folder.glob(f"**/runs/{run}/part-0")), "h0 to finish")
    trial.kill(["h0"])
    assert trial.ask_status_at_deadline() == {"h0"}
    cluster.start()
    assert trial.ask_status_at_deadline() == {"h1"}
    release.touch()
    assert trial.finish(DEGRADED).lost_hosts == trial.fetch().lost_hosts == {"h1"}


@pytest.mark.parametrize("restarts", [True, False], ids=["restarted", "dead"])
def test_a_majority_that_has_finished_stays_up(machines, restarts):
    """An application keeps h0 in the run meanwhile."""
    cluster = machines(3)
    release = cluster.skein.folder / "release"
    command = f"trap '' INT; until [ -e {release} ]; do sleep 0.1; done"
    trial = Trial(cluster, 600, grace="60 s", apps=[{"on": "london", "command": command}])
    run = cluster.skein.wait_for_run_time(trial.run, 1, *cluster.options)["run"]
    trial.cut(["h0"], ["h1", "h2"])
    assert trial.ask_status_at_deadline() == {"h0"}
    trial.ask("event", "node=s/0/0", "down=true", expect=0)
    cluster.network.heal()
    trial.run.signal(signal.SIGINT)
    for name in "h1", "h2":
        wait_until(lambda: f"{run} has ended" in cluster.hosts[name].output, f"{name} to finish")
    if not restarts:
        copies = cluster.disks["h0"].folder / "store/runs" / run
        wait_until(lambda: all((copies / name).exists() for name in ("part-1", "part-2")), "copies on h0")
    cluster.kill(["h1", "h2"])
    if restarts:
        cluster.start()
        assert trial.ask_status_at_deadline() == {"h0"}
    release.touch()
    result = trial.finish(DEGRADED if restarts else INCOMPLETE)
    assert result.lost_hosts == {"h0"}
    assert "skein event" in [change["by"] for change in result.scenario["changes"]]


@needs_delay_line
@pytest.mark.slow
def test_a_slow_client_keeps_a_majority_that_has_finished_up(machines):
    """An application keeps h0 in the run. The client's calls take longer than it first waits."""
    cluster = machines(3)
    trial = Trial(cluster, 600, grace="300 s", apps=[{"on": "london", "command": "trap '' INT; sleep 600"}])
    run = cluster.skein.wait_for_run_time(trial.run, 1, *cluster.options)["run"]
    trial.cut(["h0"], ["h1", "h2"])
    wait_until(lambda: cluster.hosts["h0"].output.count(": lost h") == 2, "h0 to lose the others")
    trial.run.signal(signal.SIGINT)
    for name in "h1", "h2":
        wait_until(lambda: f"{run} has ended" in cluster.hosts[name].output, f"{name} to finish")
    cluster.network.delay(["client"], 0.25)
    assert trial.ask_status_at_deadline() == {"h0"}


def test_status_just_after_a_partition_waits_for_a_larger_side_that_is_slow(machines):
    """Their pause is too short for h1 and h2 to lose each other."""
    cluster = machines(3)
    trial = Trial(cluster, 600).wait_for_traffic()
    trial.cut(["h0"], ["h1", "h2"])
    wait_until(lambda: cluster.hosts["h0"].output.count(": lost h") == 2, "h0 to lose the others")
    cluster.signal(["h1", "h2"], signal.SIGSTOP)
    status = cluster.skein.start("status", "--json", *cluster.options)
    time.sleep(1)
    cluster.signal(["h1", "h2"], signal.SIGCONT)
    assert [host["state"] for host in status.wait(0).json()["hosts"]] == ["down", "up", "up"]


def test_a_host_stays_down_once_the_log_has_routed_round_it(machines):
    """h1's death leaves h0 and h2, which never lost each other."""
    cluster = machines(3)
    trial = Trial(cluster, 600).wait_for_traffic()
    trial.part(["h1"], ["h2"])
    assert trial.ask_status_at_deadline() == {"h2"}

    def logged():
        return trial.ask("status", "--json").json()["time_ns"] > lost_at + 5e9

    lost_at = trial.ask("status", "--json").json()["time_ns"]
    wait_until(logged, "the hosts to give the link up")
    cluster.network.heal()
    trial.kill(["h1"])
    assert trial.ask_status_at_deadline() == {"h1", "h2"}
    trial.ask("stop")
    result = trial.finish(DEGRADED)
    assert result.lost_hosts == {"h1", "h2"}
    taken_down = {name for change in result.scenario["changes"] for name in change.get("satellites", [])}
    assert taken_down >= set(result.hosts["h2"]["nodes_down"]) - {trial.endpoint_of["h2"]}
    assert taken_down <= {name for host in result.hosts.values() for name in host["nodes_down"]}


def test_a_host_that_is_paused_as_it_saves_is_the_one_that_is_down(skein, machines):
    """h0 would win the tie. It is paused while it stores a large file, and h1 waits for it."""
    cluster = machines(2)
    cluster.start()
    command = "trap '' INT; head -c 100M /dev/urandom > $SKEIN_OUT/large"
    settings = {"endpoints": [endpoint("london", host="h0")], "apps": [{"on": "london", "command": command}]}
    client = skein.start_run(
        scenario(duration="1 s", grace="60 s", **settings), "--hosts", 2, *cluster.options
    )
    being_written, (paused, waiting) = cluster.disks["h0"].folder / "store/open", cluster.hosts.values()
    while not any("files-0" in path.name for path in being_written.iterdir()) and client.status is None:
        time.sleep(0.001)
    paused.signal(signal.SIGSTOP)
    # Otherwise it might make the result before h0 has closed its part, and there would be no tie.
    client.signal(signal.SIGSTOP)
    wait_until(lambda: "lost h0" in waiting.output or "has ended" in waiting.output, "h1 to go on alone")
    paused.signal(signal.SIGCONT)
    wait_until(lambda: "has ended" in paused.output, "h0 to close its part")
    client.signal(signal.SIGCONT)
    # On a busy machine the pause may come only once h1 has closed its part.
    assert client.result(None).lost_hosts == ({"h0"} if "lost h0" in waiting.output else set())


def test_a_confirmed_event_stays_in_the_result_when_its_side_shrinks(machines):
    """Once h1 is dead, h2 and h3 are the larger side."""
    cluster = machines(4)
    trial = Trial(cluster, 600).wait_for_traffic()
    trial.cut(["h0", "h1"], ["h2", "h3"])
    assert trial.ask_status_at_deadline() == {"h2", "h3"}
    holds_from = take_an_event(trial)
    cluster.network.heal()
    trial.kill(["h1"])
    assert trial.ask_status_at_deadline() == {"h1", "h2", "h3"}
    trial.ask("stop")
    result = trial.finish(DEGRADED)
    assert result.lost_hosts == {"h1", "h2", "h3"}
    assert events_in(result) == [logged_times(holds_from)]


def test_a_run_that_stops_on_a_loss_keeps_an_event_that_was_confirmed_across_the_cut(machines):
    """The event is agreed as the others are lost. Applications keep all four in the run while h1 dies."""
    cluster = machines(4)
    release = cluster.skein.folder / "release"
    command = f"trap '' INT; until [ -e {release} ]; do sleep 0.1; done"
    apps = [{"on": place, "command": command} for place in list(PLACES)[:4]]
    trial = Trial(cluster, 600, grace="60 s", on_host_loss="stop", apps=apps)
    cluster.skein.wait_for_run_time(trial.run, 1, *cluster.options)
    trial.cut(["h0", "h1"], ["h2", "h3"])
    event = trial.ask("event", "--json", "node=s/0/0", "down=true", "for=1s")
    assert trial.ask_status_at_deadline() == {"h2", "h3"}
    cluster.network.heal()
    trial.kill(["h1"])
    release.touch()
    result = trial.finish(DEGRADED)
    # On a busy machine it may be asked for only once the run has stopped.
    if event.status == 0:
        assert events_in(result) == [logged_times(event.json()["at_ns"])]
        assert result.lost_hosts == {"h1", "h2", "h3"}


def test_a_host_that_is_down_does_not_date_the_loss_of_the_one_that_it_parted_from(machines):
    cluster = machines(3)
    trial = Trial(cluster, 600).wait_for_traffic()
    trial.part(["h1"], ["h2"])
    assert trial.ask_status_at_deadline() == {"h2"}
    lost_at = trial.ask("status", "--json").json()["time_ns"]
    cluster.skein.wait_for_run_time(trial.run, lost_at / 1e9 + 5, *cluster.options)
    cluster.network.heal()
    trial.kill(["h0", "h1"])
    assert trial.ask_status_at_deadline() == set(cluster.names)
    trial.ask("stop")
    assert trial.finish(None).hosts["h1"]["down_at_ns"] > lost_at
