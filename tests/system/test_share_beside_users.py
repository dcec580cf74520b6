"""A real flow's share of a full FIFO queue does not depend on whether its rivals are real."""

import pytest
from support.scenario import scenario


@pytest.mark.alone
def test_two_real_flows_and_two_users_halve_a_slow_cell(skein):
    """One cell's share scatters even among real flows. These round trips span one packet's time."""
    homes = {f"a{number}": f"{15000 + 150 * number} us" for number in range(8)}
    cell = {
        "neighbours": 2,
        "sharing": "fifo",
        "queue": "100 ms",
        "up_rate": "10 Mbit/s",
        "down_rate": "5 Mbit/s",
    }
    users = {"model": "bulk", "flows": 2, "congestion_control": "reno", "start": "1 s"}
    apps = []
    for home in homes:
        client = f"iperf3 --client v{home} --reverse --parallel 2 --time 49"
        apps += [
            {"on": f"v{home}", "command": "iperf3 --server"},
            {"on": home, "start": "1 s", "command": client},
        ]
    settings = scenario(
        duration="50 s",
        time={"dilation": 0},
        gateways=[{"name": "g", "lat": 0, "lon": 12}],
        shells=[{"altitude": "550 km", "inclination": 0, "planes": 1, "per_plane": 30}],
        terminal={"access_delay": "3 ms"},
        endpoint={"congestion_control": "reno"},
        endpoints=[
            *({"name": home, "lat": 0, "lon": 0} for home in homes),
            *({"name": f"v{home}", "gateway": "g", "ground_delay": delay} for home, delay in homes.items()),
        ],
        cells=[cell | {"name": home, "members": [home]} for home in homes],
        traffic=[users | {"cell": home, "ground_delay": delay} for home, delay in homes.items()],
        apps=apps,
    )
    result = skein.run(settings)
    real = sum(row["delivered"] for row in result.table("flows") if row["to"] in homes)
    synthetic = sum(row["received"] for row in result.table("users"))
    assert real / (real + synthetic) == pytest.approx(0.5, rel=0.1)
