"""Applications' output shares the hosts' network with frames."""

import re
import statistics

import pytest
from support.scenario import endpoint, scenario

WRITER = "for turn in $(seq 50); do head -c 1000000 /dev/urandom >> $SKEIN_OUT/video; sleep 0.1; done"


@pytest.mark.alone
def test_output_that_is_faster_than_the_network_delays_no_frame(skein, machines):
    cluster = machines(3)
    limit = "tc qdisc add dev eth0 root tbf rate 50mbit burst 64k limit 1500k"
    skein.spawn([*cluster.network.on("h1"), "sh", "-c", f"PATH=$PATH:/usr/sbin; {limit}"], "tc").wait(0)
    cluster.start()
    settings = scenario(
        duration="6 s",
        endpoints=[endpoint("london", host="h1"), endpoint("new-york", host="h0")],
        apps=[
            {"name": "writer", "on": "london", "command": WRITER},
            {"name": "ping", "on": "london", "command": "ping -i 0.02 new-york"},
        ],
    )
    result = skein.start_run(settings, *cluster.options, "--hosts", "3").result()
    trips = [float(ms) for ms in re.findall(r"time=([\d.]+)", (result.folder / "apps/ping.out").read_text())]
    assert statistics.median(trips) < min(trips) + 4
