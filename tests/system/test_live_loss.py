"""The live view's loss is right while packets wait in a long queue, and after they went with a host."""

import os
import signal

import pytest
from support.program import DEGRADED
from support.scenario import endpoint, scenario
from support.view import ANY_PORT, View
from support.waiting import wait_until

# 100 kB at once, of which the downlink queues six tenths and then takes 20 s to send them.
BURST = """python3 -c "
import socket, time
out = socket.socket(type=socket.SOCK_DGRAM)
for _ in range(100): out.sendto(bytes(972), ('new-york', 9))
time.sleep(600)"
"""


def burst_into_a_long_queue():
    ends = [
        endpoint("london", host="h0"),
        endpoint("new-york", host="h1", down_rate="24 kbit/s", queue="60 packets"),
    ]
    return scenario(duration="600 s", endpoints=ends, apps=[{"on": "london", "command": BURST}])


def counts(view):
    pairs = (view.json("traffic.json") or {"pairs": []})["pairs"]
    pair = next((pair for pair in pairs if pair["from"] == "london"), {})
    return {name: sum(pair.get(name, [])) for name in ("packets", "delivered", "queue_full", "host_lost")}


@pytest.mark.faults
def test_queued_packets_are_not_lost_until_their_host_is(skein, local_cluster):
    cluster = local_cluster(3)
    run = skein.start_run(burst_into_a_long_queue(), *cluster.options, *ANY_PORT)
    view = View(run)
    wait_until(lambda: counts(view)["queue_full"] > 30 and counts(view)["packets"] == 100, "the burst")
    assert counts(view)["queue_full"] <= 40 and counts(view)["host_lost"] == 0

    os.kill(cluster.pid("h1"), signal.SIGKILL)
    wait_until(lambda: counts(view)["host_lost"] > 0, "the loss")
    shown = counts(view)
    assert shown["delivered"] + shown["queue_full"] + shown["host_lost"] == 100
    skein("stop", *cluster.options)
    run.result(DEGRADED)
