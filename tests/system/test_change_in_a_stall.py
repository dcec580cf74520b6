"""In loose order, packets that do not cross a stalled host do not wait for it."""

import signal
import time

import pytest
from support.scenario import endpoint, scenario


@pytest.mark.alone
def test_a_change_during_a_pause_holds_up_no_other_hosts_packets(skein, local_cluster):
    cluster = local_cluster(2)
    servers = [{"name": name, "gateway": "g", "host": "h0"} for name in ("a", "b")]
    settings = scenario(
        duration="600 s",
        gateways=[{"name": "g", "lat": 50, "lon": 9}],
        endpoints=[*servers, endpoint("london", host="h0")],
        apps=[{"on": "a", "command": "ping -q -i 0.01 b"}],
    )
    run = skein.start_run(settings, *cluster.options, "--sync", "loose", "--hosts", 2)
    skein.wait_for_run_time(run, 1, *cluster.options)
    with cluster.paused("h1"):
        event = skein.start("event", "node=london", "down=true", *cluster.options)
        time.sleep(1.7)
    event.wait()
    run.signal(signal.SIGINT)
    result = run.result()
    assert [row["fate"] for row in result.packets].count("delivered") > 100
    delivered = [row for row in result.packets if row["fate"] == "delivered"]
    assert max(row["released_ns"] - row["sent_ns"] for row in delivered) < 500_000_000
