"""A controller that takes over is not told again of late answers."""

import os
import shlex
import signal
import sys

import pytest
from support.program import DEGRADED
from support.scenario import scenario
from support.waiting import wait_until

CONTROLLER = """
import json, os, sys, time
for line in sys.stdin:
    view = json.loads(line)
    with open(sys.argv[1], "a") as views:
        print(view["time_ns"], *view["late"], file=views)
    if view["time_ns"] == 10**9:
        time.sleep(1.5)
    print("{}", flush=True)
"""


@pytest.mark.faults
def test_a_late_answer_is_listed_once_though_the_controllers_host_is_lost(skein, local_cluster):
    cluster = local_cluster(3)
    (log := skein.folder / "views").touch()

    def views():
        return [list(map(int, line.split())) for line in log.read_text().splitlines()]

    command = shlex.join([sys.executable, "-c", CONTROLLER, str(log)])
    settings = scenario(duration="600 s", routing={"controller": command})
    run = skein.start_run(settings, *cluster.options, "--hosts", 3)

    def has_answered_in_time():
        seen = views()
        return len(seen) > 4 and seen[-1][0] >= 6e9 and not any(late for _, *late in seen[-4:])

    wait_until(has_answered_in_time, "answers in time")
    os.kill(cluster.pid("h0"), signal.SIGKILL)
    before = len(views())
    wait_until(lambda: len(views()) > before + 1, "the next controller")
    skein("stop", *cluster.options)
    run.wait(DEGRADED)
    assert sum(late.count(10**9) for _, *late in views()) == 1
