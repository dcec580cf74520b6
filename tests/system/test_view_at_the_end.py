"""The live view misses nothing of a run's last moments."""

import signal

import pytest
from support.scenario import scenario
from support.view import ANY_PORT, View
from support.waiting import wait_until


@pytest.mark.alone
def test_a_view_that_wakes_after_the_end_has_every_packet(skein, local_cluster):
    cluster = local_cluster(1)
    ping = {"on": "london", "command": "ping -q -i 0.02 new-york"}
    run = skein.start_run(scenario(duration="10 min", apps=[ping]), *cluster.options)
    skein.wait_for_run_time(run, 0, *cluster.options)
    status = skein.start("status", *ANY_PORT, *cluster.options)
    view, pair = View(status), {"from": "london", "to": "new-york"}

    def delivered():
        return view.metric("skein_pair_packets_total", fate="delivered", **pair)

    wait_until(delivered, "pings")
    status.signal(signal.SIGSTOP)
    skein("stop", *cluster.options)
    packets = run.result().packets
    status.signal(signal.SIGCONT)
    expected = sum(row["from"] == "london" and row["fate"] == "delivered" for row in packets)
    wait_until(lambda: delivered() == expected, f"{expected} packets", timeout=20)
