"""The network between hosts fails in the middle of a run."""

import time

import pytest
from promises.record import Record, read_record
from support.network import needs_delay_line
from support.probes import assert_promises_kept
from support.program import DEGRADED, INCOMPLETE, LATE
from support.trial import Trial, assert_fresh_run_works

pytestmark = pytest.mark.faults


def check_after_mending(trial, result):
    assert result.summary["real"]["host_lost"] > 0
    assert_fresh_run_works(trial.machines)
    trial.fetch()
    return trial.check(result)


@pytest.mark.parametrize(
    "near, far",
    [
        pytest.param(["h0", "h1", "h2"], ["h3", "h4"], id="client-with-the-majority"),
        pytest.param(["h3", "h4"], ["h0", "h1", "h2"], id="client-with-the-minority"),
    ],
)
def test_a_partition_degrades_the_run(machines, near, far):
    trial = Trial(machines(5), 7).wait_for_traffic()
    trial.machines.network.cut(["client"], far)
    trial.cut(far, near)
    assert trial.ask_status_at_deadline() == set(far)
    if len(near) > len(far):
        check_after_mending(trial, trial.finish(DEGRADED))
        return
    draft = trial.finish(INCOMPLETE)
    assert draft.summary["verdict"] == "degraded" and "\nnot saved: " in trial.run.stdout
    assert draft.summary["real"]["host_lost"] > 0
    trial.check(draft)
    assert_fresh_run_works(trial.machines)
    saved = trial.fetch()
    assert saved.lost_hosts == set(near)
    assert_promises_kept(saved, trial.logs, Record(faults=read_record(trial.record).faults))


def test_a_partition_that_heals_is_not_silently_continued(machines):
    trial = Trial(machines(3), 8).wait_for_traffic()
    trial.cut(["h2"], ["h0", "h1"])
    assert "h2" in trial.ask_status_at_deadline()
    trial.machines.network.heal()
    healed = time.time_ns()
    result = trial.finish(DEGRADED)
    evidence = check_after_mending(trial, result)
    far = trial.endpoint_of["h2"]
    later = [trip for trip in evidence.trips if trip.row["released_ns"] > result.run_time(healed)]
    assert not [trip for trip in later if far in (trip.row["from"], trip.row["to"])]


def test_a_one_way_cut_that_no_host_can_bridge_degrades_the_run(machines):
    trial = Trial(machines(3), 7).wait_for_traffic()
    sender, receiver = trial.random.sample(trial.machines.names, 2)
    trial.part([sender], [receiver], both_ways=False)
    assert trial.ask_status_at_deadline() & {sender, receiver}
    result = trial.finish(DEGRADED)
    assert "3 copies" in trial.run.stdout, "all three hosts are up, and the client reaches them"
    check_after_mending(trial, result)


def assert_late_but_whole(trial):
    result = trial.finish(LATE)
    trial.check(result)
    for kind in ("real", "synthetic"):
        assert result.summary[kind]["delivered"] == result.summary[kind]["offered"] > 0
    assert_fresh_run_works(trial.machines)


def test_packet_loss_between_hosts_costs_only_time(machines):
    trial = Trial(machines(3), 6).wait_for_traffic()
    trial.machines.network.lose(trial.machines.names, one_in=20)
    assert_late_but_whole(trial)


@pytest.mark.busy
@needs_delay_line
def test_delay_in_one_direction_makes_nothing_early(machines):
    """Uneven delay is the worst case for the run clock. The fresh run starts with it already in force."""
    trial = Trial(machines(3), 6).wait_for_traffic()
    trial.machines.network.delay([trial.random.choice(trial.machines.names)], 0.03)
    assert_late_but_whole(trial)
