"""A member of a cell gets its max-min share, whatever the sizes of its packets and its neighbours'."""

import pytest
from support.offline import MS, send, world


def delivered(skein, direction, neighbours, their_size, own_mbps, offered_mbps):
    """Its packets of 100 B that were sent after the queues had filled. The cell has 20 Mbit/s."""
    settings = world(
        {f"{direction}_rate": f"{own_mbps} Mbit/s", "queue": "20 ms"},
        duration="1500 ms",
        cells=[
            {"members": "a", "neighbours": neighbours} | dict.fromkeys(("up_rate", "down_rate"), "20 Mbit/s")
        ],
        traffic=[{"cell": "a", "direction": direction, "busy": "300 %", "size": f"{their_size} B"}],
    )
    ends = "av" if direction == "up" else "va"
    sent = range(0, 1500 * MS, int(800_000 / offered_mbps))
    packets = send(skein, settings, [(time, *ends, 100) for time in sent]).table("packets")
    return [row for row in packets if row["fate"] == "delivered" and 400 * MS <= row["due_ns"] < 1400 * MS]


@pytest.mark.parametrize("direction", ["up", "down"])
@pytest.mark.parametrize(
    "neighbours, their_size, own_mbps, offered_mbps, share_mbps",
    [(1, 1500, 5, 4, 4), (1, 9000, 5, 8, 5), (4, 1500, 3, 5, 3), (4, 1500, 6, 8, 4), (1, 1500, 15, 14, 10)],
)
def test_small_packets_get_their_share(
    skein, direction, neighbours, their_size, own_mbps, offered_mbps, share_mbps
):
    packets = delivered(skein, direction, neighbours, their_size, own_mbps, offered_mbps)
    assert len(packets) * 800 / 1e6 == pytest.approx(share_mbps, rel=0.03)


@pytest.mark.parametrize("sharing", ["fifo", "fair"])
def test_backlogs_for_slow_links_cost_another_member_nothing(skein, sharing):
    slow = [{"name": f"s{number}", "lat": 47, "lon": 7, "down_rate": "500 kbit/s"} for number in range(16)]
    cell = {"members": ["a", *(member["name"] for member in slow)], "neighbours": 0, "sharing": sharing}
    settings = world(
        {"down_rate": "10 Mbit/s"},
        duration="1 s",
        terminal={"queue": "100 packets"},
        cells=[{**cell, "up_rate": "50 Mbit/s", "down_rate": "50 Mbit/s", "queue": "50 ms"}],
    )
    settings["endpoints"] += slow
    downloads = [(time + n, "v", f"s{n}", 1200) for n in range(16) for time in range(0, 1000 * MS, 5 * MS)]
    starts = range(501 * MS, 950 * MS, 50 * MS)
    frames = [(start + n * MS * 2 // 5, "v", "a", 1200) for n in range(40) for start in starts]
    packets = send(skein, settings, downloads + frames).table("packets")
    assert {row["fate"] for row in packets if row["to"] == "a"} == {"delivered"}
