"""The packets of a terminal with no satellite are offered, whichever hosts are left."""

import os
import signal

import pytest
from support.program import DEGRADED
from support.scenario import scenario
from support.waiting import wait_until


@pytest.mark.faults
@pytest.mark.no_moves
def test_survivors_take_over_the_traffic_of_terminals_with_no_satellite(skein, local_cluster):
    cluster = local_cluster(3)
    settings = scenario(
        duration="600 s",
        endpoints=[],
        terminals=[{"name": "polar", "count": 3000, "lat_range": [85, 89]}],
        traffic=[{"from": "polar", "to": "polar", "rate": "20 Mbit/s"}],
    )
    run = skein.start_run(settings, *cluster.options, "--hosts", 3)
    skein.wait_for_run_time(run, 0.2, *cluster.options)
    os.kill(cluster.pid("h2"), signal.SIGKILL)
    takeovers = wait_until(
        lambda: skein("status", "--json", *cluster.options).json()["takeovers"], "the takeover"
    )
    second = takeovers[0]["back_ns"] // 10**9 + 4  # Past any births that are skipped.
    skein.wait_for_run_time(run, second + 1.5, *cluster.options)
    skein("stop", *cluster.options)
    results = run.result(DEGRADED), skein.run({**settings, "duration": f"{second + 2} s"}, "--offline")
    after_loss, whole = (
        sum(row["offered"] for row in result.table("seconds") if row["second"] == second)
        for result in results
    )
    assert after_loss == whole > 0
