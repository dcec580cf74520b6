"""Endpoints whose rates add up to 1 Gbit/s or less get one thread, however many cores are idle."""

import os

import pytest
from marks import open_bug
from support.scenario import scenario

CORES = sorted(os.sched_getaffinity(0))


@open_bug("slow-links-share-one-thread", is_steady=False)
@pytest.mark.skipif(len(CORES) < 12, reason="no core would be idle")
def test_many_slow_downloads_keep_time(skein):
    flows = range(64)
    download = "iperf3 --client server{} --reverse --time 2"
    settings = scenario(
        terminal={"up_rate": "15 Mbit/s", "down_rate": "15 Mbit/s"},
        gateways=[{"name": "gateway", "lat": 50, "lon": 9}],
        endpoints=[{"name": f"server{n}", "gateway": "gateway"} for n in flows]
        + [{"name": f"user{n}", "lat": 50, "lon": 8 - n / 10} for n in flows],
        apps=[{"on": f"server{n}", "command": "iperf3 --server"} for n in flows]
        + [{"on": f"user{n}", "start": "1 s", "command": download.format(n)} for n in flows],
    )
    real = skein.run(settings, "--cores", ",".join(map(str, CORES[: len(CORES) // 2]))).summary["real"]
    assert real["late"] < real["delivered"] / 100
