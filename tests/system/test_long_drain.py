"""A drain of a minute, with few packets. tests/unit/dataplane/engine/lull_test.cc bounds its work."""

import time

import pytest
from support.scenario import endpoint, scenario


def test_a_long_drain_of_few_packets_has_one_answer_on_five_hosts(skein):
    settings = scenario(
        duration="1 s",
        time={"dilation": 60, "epoch": "5 ms"},
        shells=[{"name": "sky", "altitude": "600 km", "inclination": 70, "planes": 20, "per_plane": 20}],
        terminal={"min_elevation": 10, "up_rate": "10 kbit/s", "queue": "30 s"},
        handover={"slot": "900 ms", "outage": "5 ms", "outage_max": "250 ms", "during_outage": 0.5},
        terminals=[
            {"name": "west", "count": 2, "radius": "5 km", "lat": 40, "lon": -70},
            {"name": "east", "count": 2, "radius": "5 km", "lat": 50, "lon": 0},
        ],
        traffic=[{"from": "east", "to": "west", "rate": "1 Mbit/s", "size": "1000 B"}],
    )
    alone = skein.run(settings, "--offline", "--workers", "1").summary["synthetic"]
    shared = skein.run(settings, "--offline", "--hosts", "5", "--workers", "2").summary["synthetic"]
    assert alone["delivered"] > 0
    assert shared == alone


@pytest.mark.alone
@pytest.mark.parametrize("options", [(), ("--hosts", 2)])
def test_a_long_drain_does_not_take_real_time(skein, options):
    send = "bash -c 'for _ in $(seq 100); do printf %1222s; done > /dev/udp/10.0.0.2/9; touch sent'"
    sink = (
        "import socket, signal; (s := socket.socket(2, 2)).bind(('', 9)); open('bound', 'w'); signal.pause()"
    )
    settings = scenario(
        duration="10 min",
        end_with=["sender"],
        time={"dilation": 0},
        endpoints=[endpoint("london", up_rate="10 kbit/s", queue="30 s"), endpoint("new-york")],
        apps=[
            {"on": "london", "name": "sender", "command": f"until [ -e bound ]; do sleep 0.05; done; {send}"},
            {"on": "new-york", "command": f'python3 -c "{sink}"'},
        ],
    )
    result = skein.run(settings, *options)
    rows = [row for row in result.packets if row["dst_port"] == 9]
    delivered = [row for row in rows if row["fate"] == "delivered"]
    assert len(rows) == 100 and len(delivered) >= 30
    assert delivered[-1]["released_ns"] == delivered[-1]["due_ns"] > 30e9
    assert time.time_ns() - result.summary["start_unix_ns"] < delivered[-1]["due_ns"]
