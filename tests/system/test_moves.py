"""Planes move away from a host that has slowed, and hosts fail as they do."""

import re
import signal
import time

import pytest
from support.program import DEGRADED, FINISHED
from support.scenario import SHELL, background_load
from support.trial import Trial
from support.waiting import wait_until

pytestmark = [pytest.mark.faults, pytest.mark.busy]

LOAD = background_load(packets_per_s=750_000, terminals=20_000)
SKY = {"shells": [{**SHELL, "planes": 24, "per_plane": 12, "altitude": "1400 km"}]}
SLOW = "h2"


def stall_once(trial):
    trial.machines.signal([SLOW], signal.SIGSTOP)
    time.sleep(0.03)
    trial.machines.signal([SLOW], signal.SIGCONT)
    time.sleep(0.015)


def slow_until_planes_are_to_move(trial):
    """Returns the Unix time of the move, in seconds."""
    first = trial.machines.hosts["h0"]
    while not (agreed := re.search(r"planes will move at ([\d.]+) s", first.output)):
        assert trial.run.status is None, "the run ended with no move"
        stall_once(trial)
    return trial.summary["start_unix_ns"] / 1e9 + float(agreed[1])


def satellites_of(host):
    def number(name):
        _, plane, place = name.split("/")
        return int(plane) * 12 + int(place)

    numbers = (
        at for run in host["satellites"] for at in range(number(run["first"]), number(run["last"]) + 1)
    )
    return {f"s/{at // 12}/{at % 12}" for at in numbers}


def count_at_start(trial, name):
    return sum(len(satellites_of(host)) for host in trial.summary["hosts"] if host["name"] == name)


@pytest.mark.alone(cores=9)
@pytest.mark.parametrize("pause_s", [0, 1])
def test_planes_leave_a_slow_host_and_no_packet_changes(machines, pause_s):
    """Nothing else may slow a host, and this one is slow in every second by which the hosts are judged."""
    trial = Trial(machines(3).share_no_cores(), 10, **LOAD, **SKY)
    trial.summary = trial.skein.wait_for_run_time(trial.run, 0, *trial.machines.options)
    before = count_at_start(trial, SLOW)
    move = slow_until_planes_are_to_move(trial)
    if pause_s:
        time.sleep(max(0, move - 0.03 - time.time()))
        trial.pause([SLOW], pause_s)
        trial.resume()
    result = trial.finish()
    trial.check(result)
    moves = result.summary["moves"]
    assert SLOW in {each["from"] for each in moves if each["time_ns"] == moves[0]["time_ns"]}
    gained = sum(each["count"] * ((each["to"] == SLOW) - (each["from"] == SLOW)) for each in moves)
    assert len(satellites_of(result.hosts[SLOW])) == before + gained
    replay = trial.skein("replay", trial.run.out, expect=FINISHED).stdout
    assert "synthetic digest: identical" in replay and re.search(
        r"real packets: (\d+) of \1 identical", replay
    )


def test_a_move_under_a_frozen_sky_is_listed_though_the_run_was_stopped_before_it(machines):
    """Uplinks take a whole epoch, so packets reach the sky after the move, whenever the stop comes.

    Under a light load only the paused host stands out, so the move is agreed some 8 s before its time.
    """
    sky = {**SKY, "time": {"dilation": 0, "epoch": "10 s"}}
    trial = Trial(machines(3), 600, **sky, terminal={"access_delay": "10 s"})
    trial.summary = trial.skein.wait_for_run_time(trial.run, 0, *trial.machines.options)
    move = slow_until_planes_are_to_move(trial)
    trial.ask("stop")
    result = trial.finish(None)
    assert result.summary["moves"][0]["time_ns"] == pytest.approx(result.run_time(move * 1e9), abs=1e6)
    assert result.summary["stopped"]["time_ns"] < result.summary["moves"][0]["time_ns"]
    trial.check(result)


@pytest.mark.parametrize("early_s", [5, 0.03, -0.3], ids=["once-agreed", "between-shipments", "after"])
@pytest.mark.parametrize("fault", ["kill", "cut"])
@pytest.mark.parametrize("victim", [SLOW, "h1"])
def test_a_host_is_lost_at_a_move(machines, victim, fault, early_s):
    """A move holds from the next epoch, so only a long one leaves time for a fault before it."""
    pace = {"dilation": 2, "epoch": "7500 ms"} if early_s > 1 else {"dilation": 10}
    trial = Trial(machines(3), 11, **LOAD, **SKY, time=pace).wait_for_traffic()
    (had,) = (satellites_of(host) for host in trial.summary["hosts"] if host["name"] == victim)
    earlier_moves = len(trial.summary["moves"])
    move = slow_until_planes_are_to_move(trial)
    time.sleep(max(0, move - early_s - time.time()))
    if fault == "kill":
        trial.kill([victim])
    else:
        trial.cut([victim], [name for name in [*trial.machines.names, "client"] if name != victim])
    lead_s = move - time.time()
    result = trial.finish(DEGRADED)
    trial.check(result)
    assert result.lost_hosts == {victim}
    kept = set(had)
    for each in result.summary["moves"][earlier_moves:]:
        moved = satellites_of({"satellites": [each]})
        if each["to"] == victim:
            kept |= moved
        elif each["from"] == victim:
            assert moved <= kept
            kept -= moved
        else:
            taken = [one for one in result.summary["takeovers"] if one["down_ns"] <= each["time_ns"]]
            assert moved & kept <= satellites_of({"satellites": taken}), "only an heir may pass them on"
    if lead_s > 0.5:
        assert kept == had != set(), "a loss calls off its host's part of a move"
    down = {node for node in result.hosts[victim]["nodes_down"] if node.startswith("s/")}
    assert down == kept == satellites_of(result.hosts[victim])
    changes = [change for change in result.scenario.get("changes", []) if "no_births_until" not in change]
    assert [set(change["satellites"]) for change in changes] == ([down] if down else [])
    assert result.summary["stopped"] is None


def test_a_host_that_was_relieved_takes_only_its_endpoint_down(machines):
    trial = Trial(machines(3), 600).wait_for_traffic()

    def relieved():
        hosts = trial.ask("status", "--json").json()["hosts"]
        return [host["name"] for host in hosts if not host["satellites"]]

    slow_until_planes_are_to_move(trial)
    victim, *_ = wait_until(relieved, "the relief")
    trial.kill([victim])
    assert trial.ask_status_at_deadline() == {victim}
    trial.ask("stop")
    result = trial.finish(DEGRADED)
    trial.check(result)
    assert result.hosts[victim]["nodes_down"] == [trial.endpoint_of[victim]]
    assert result.summary["takeovers"] == []


def test_with_no_moves_a_slow_host_keeps_its_satellites(machines):
    trial = Trial(machines(3), 4, "--no-moves")
    trial.summary = trial.skein.wait_for_run_time(trial.run, 0, *trial.machines.options)
    while time.time_ns() < trial.summary["start_unix_ns"] + 4e9:
        stall_once(trial)
    result = trial.finish()
    assert result.summary["moves"] == [] and all(host["satellites"] for host in result.hosts.values())
