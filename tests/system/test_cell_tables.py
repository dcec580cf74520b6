"""The tables put drops and rates down to a cell only when it is their cause."""

import pytest
from support.offline import MS, send, world


@pytest.mark.parametrize("own_mbps, cell_mbps", [(1, 1000), (1000, 1)])
def test_the_slower_of_a_link_and_its_cell_has_the_drops_and_the_rate(skein, own_mbps, cell_mbps):
    settings = world(
        {"up_rate": f"{own_mbps} Mbit/s"},
        duration="500 ms",
        cells=[{"members": "a", "neighbours": 0, "up_rate": f"{cell_mbps} Mbit/s", "down_rate": "1 Gbit/s"}],
        record={"buckets": True},
    )
    result = send(skein, settings, [(100 * MS + number, "a", "v", 1200) for number in range(100)])
    dropped = [row["bucket"] for row in result.table("packets") if row["fate"] == "queue_full"]
    assert set(dropped) == {"cell_uplink" if cell_mbps < own_mbps else "uplink"}
    at_cell = sum(row["queue_full"] for row in result.table("buckets") if row["bucket"] == "cell_uplink")
    assert at_cell == dropped.count("cell_uplink")
    assert {row["up_bps"] for row in result.table("links") if row["endpoint"] == "a"} == {1e6}
