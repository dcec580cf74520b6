"""Commands and sweeps beside a host that says nothing."""

import json
import os
import signal

import pytest
from support.program import FINISHED, INCOMPLETE
from support.scenario import scenario
from support.waiting import wait_until
from test_sweep import MARK, column, marks, start_sweep, starts  # noqa: F401

pytestmark = pytest.mark.faults


def test_rm_waits_once_for_a_paused_host_however_many_runs_it_removes(skein, local_cluster):
    """Two waits on each host for each run would take 48 s."""
    cluster = local_cluster(4)
    runs = [
        skein.run(scenario(), "--offline", "--hosts", 1, *cluster.options).summary["run"] for _ in range(4)
    ]
    with cluster.paused("h3"):
        removal = skein("rm", *runs, *cluster.options, expect=INCOMPLETE, timeout=40)
    assert all(f"`skein rm {run}` makes sure" in removal.stderr for run in runs)
    skein("rm", *runs, *cluster.options, expect=0)


def test_a_sweep_repeats_a_run_that_lost_a_host_and_keeps_the_degraded_one(skein, local_cluster):
    cluster = local_cluster(3)
    file = skein.write(scenario(duration="3 s", apps=[MARK]))
    running = start_sweep(skein, file, "--hosts", 3, *cluster.options)
    wait_until(lambda: starts(skein), "the first try")
    os.kill(cluster.pid("h2"), signal.SIGKILL)
    wait_until(lambda: "too few hosts are up" in running.stderr, "the sweep to wait for h2")
    cluster.up()
    running.wait(FINISHED)
    assert column(skein, "hosts") == ["3"]
    (kept,) = (skein.folder / "study/runs/degraded").iterdir()
    summary = json.loads((kept / "summary.json").read_text())
    assert summary["verdict"] == "degraded" and [summary["run"]] != column(skein, "run")
    assert "0 of 1 runs to do" in start_sweep(skein, file, *cluster.options).wait(FINISHED).stderr


def test_a_sweep_does_a_paused_hosts_run_on_another(skein, local_cluster):
    cluster = local_cluster(3)
    file = skein.write(scenario(duration="2 s", apps=[MARK]))
    running = start_sweep(skein, file, "--seeds", "1-2", "--jobs", 2, *cluster.options)
    wait_until(lambda: "has started" in (cluster.folder / "h0.log").read_text(), "a run on h0")
    with cluster.paused("h0"):
        running.wait(FINISHED)
    assert all(column(skein, "folder"))
