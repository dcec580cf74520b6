"""A real flow's share of a full FIFO queue should not depend on whether its rivals are real."""

import pytest
from marks import open_bug
from support.scenario import scenario


@open_bug("share-turns-on-phase", is_steady=False)
def test_two_real_flows_and_two_users_halve_a_slow_cell(skein):
    cell = {"name": "c", "members": ["a"], "neighbours": 2, "sharing": "fifo", "queue": "100 ms"}
    users = {"cell": "c", "model": "bulk", "flows": 2, "congestion_control": "reno", "ground_delay": "15 ms"}
    settings = scenario(
        duration="50 s",
        time={"dilation": 0},
        gateways=[{"name": "g", "lat": 0, "lon": 12}],
        shells=[{"altitude": "550 km", "inclination": 0, "planes": 1, "per_plane": 30}],
        terminal={"access_delay": "3 ms"},
        endpoint={"congestion_control": "reno"},
        endpoints=[
            {"name": "a", "lat": 0, "lon": 0},
            {"name": "v", "gateway": "g", "ground_delay": "15 ms"},
        ],
        cells=[cell | {"up_rate": "10 Mbit/s", "down_rate": "5 Mbit/s"}],
        traffic=[users | {"start": "1 s"}],
        apps=[
            {"on": "v", "command": "iperf3 --server"},
            {"on": "a", "start": "1 s", "command": "iperf3 --client v --reverse --parallel 2 --time 49"},
        ],
    )
    result = skein.run(settings)
    real = sum(row["to"] == "a" and row["fate"] == "delivered" for row in result.packets)
    synthetic = sum(row["received"] for row in result.table("users"))
    assert real / (real + synthetic) == pytest.approx(0.5, rel=0.1)
