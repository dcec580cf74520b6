"""What a lost host's satellite had queued is lost with it."""

import os
import shlex
import signal
import sys

import pytest
from support.program import DEGRADED
from support.scenario import scenario

TWICE_THE_RATE = """
import socket, time
sender, peer = socket.socket(type=socket.SOCK_DGRAM), (socket.gethostbyname("b"), 9)
while True:
    time.sleep(0.005)
    sender.sendto(bytes(1222), peer)
"""


def through_a_full_queue(host):
    return scenario(
        duration="10 s",
        grace="0 s",
        time={"dilation": 0},
        record={"hops": True},
        gateway={"rate": "1 Mbit/s", "queue": "4 s"},
        gateways=[{"name": "g", "lat": 50, "lon": 9}],
        endpoints=[
            {"name": "a", "lat": 50, "lon": 8, "host": host},
            {"name": "b", "gateway": "g", "host": host},
        ],
        apps=[{"on": "a", "command": f"exec {sys.executable} -c {shlex.quote(TWICE_THE_RATE)}"}],
    )


@pytest.mark.slow
@pytest.mark.faults
@pytest.mark.no_moves
def test_a_link_keeps_its_rate_and_order_after_a_takeover(skein, local_cluster):
    cluster = local_cluster(3)
    options = (*cluster.options, "--hosts", 3, "--sync", "exact")
    hops = skein.run({**through_a_full_queue("h0"), "duration": "2 s"}, *options).table("hops")
    victim = next(hop["host"] for hop in hops if hop["to"] == "g" and "/" in hop["from"])
    run = skein.start_run(through_a_full_queue("h1" if victim == "h0" else "h0"), *options)
    skein.wait_for_run_time(run, 4.5, *cluster.options)
    os.kill(cluster.pid(victim), signal.SIGKILL)
    result = run.result(DEGRADED)
    due = [row["due_ns"] for row in result.packets if row["from"] == "a" and row["fate"] == "delivered"]
    assert max(sum(first <= time < first + 2e9 for time in due) for first in due) <= 210
    assert len(due) > 100
    landings = [hop for hop in result.table("hops") if hop["to"] == "g"]
    for sender in {hop["from"] for hop in landings}:
        left = [hop["left_ns"] for hop in landings if hop["from"] == sender]
        assert left == sorted(left)
