"""Worlds and real packets on which a wrong front shows: for bench/lead_error.py and the system tests."""

import random
from typing import Any, NamedTuple

MS = 1_000_000
Packet = tuple[int, str, str, int]  # As in a table of packets: sent_ns, from, to, bytes.
Settings = dict[str, Any]


class Ring(NamedTuple):
    """A still ring of satellites, with number k over longitude 15 k. Link k leads from that to the next."""

    narrow: list[int]  # The links of 100 Mbit/s. The others have 10 Gbit/s.
    background: list[tuple[int, int, float]]  # From, to, and the share of the load.
    real: list[tuple[int, int]]


RINGS = {
    "one": Ring([1], [(1, 2, 1)], [(0, 5)]),
    "cross2": Ring([1, 3], [(1, 2, 1), (3, 4, 1)], [(0, 5)]),
    "cross3": Ring([1, 2, 3], [(1, 2, 1), (2, 3, 1), (3, 4, 1)], [(0, 5)]),
    "follow2": Ring([1, 3], [(0, 5, 1)], [(0, 5)]),
    "follow3": Ring([1, 2, 3], [(0, 5, 1)], [(0, 5)]),
    "mixed3": Ring([1, 2, 3], [(0, 5, 0.5), (1, 2, 0.5), (2, 3, 0.5), (3, 4, 0.5)], [(0, 5)]),
    # The background leaves one real path and meets another.
    "apart": Ring([0, 5], [(0, 6, 1)], [(0, 1), (5, 6)]),
    # And between the two, it shares a narrow link that no real packet takes.
    "between": Ring([0, 3, 5], [(0, 6, 0.7), (3, 4, 0.6)], [(0, 1), (5, 6)]),
    # The first path changes the second only through that link: no packet passes both.
    "knock-on": Ring([0, 3, 5], [(0, 4, 0.7), (3, 6, 0.7)], [(0, 1), (5, 6)]),
}


def ring_settings(ring: Ring, load_mbps: float, real_mbps: float = 1000, **traffic: str) -> Settings:
    """`real_mbps` is the rate of the endpoints' links, and `traffic` has more keys for each entry."""
    ends = sorted({end for pair in ring.real for end in pair})
    rates = dict.fromkeys(("up_rate", "down_rate"), f"{real_mbps} Mbit/s")
    return {
        "shells": [
            {"name": "r", "altitude": "1000 km", "inclination": 0, "planes": 1, "per_plane": 24, "phasing": 0}
        ],
        "time": {"dilation": 0},
        "satellite": {"rate": "20 Gbit/s"},
        "isl": {"rate": "10 Gbit/s", "queue": "20 ms"},
        "terminal": {"up_rate": "1 Gbit/s", "down_rate": "1 Gbit/s"},
        "endpoints": [{"name": f"e{k}", "lat": 0, "lon": 15 * k, **rates} for k in ends],
        "terminals": [
            {"name": f"g{k}", "count": 20, "lat": 0, "lon": 15 * k, "radius": "20 km"} for k in range(7)
        ],
        "traffic": [
            {
                "from": f"g{a}",
                "to": f"g{b}",
                "rate": f"{load_mbps * share} Mbit/s",
                "size": "1200 B",
                **traffic,
            }
            for a, b, share in ring.background
        ],
        "events": [
            {"at": "0 s", "link": [f"r/0/{k}", f"r/0/{k + 1}"], "rate": "100 Mbit/s"} for k in ring.narrow
        ],
    }


def ring_packets(ring: Ring, mbps: float, span: range, seed: int, in_bursts: bool = False) -> list[Packet]:
    """Poisson flows. Bursts and the pauses between them last 200 ms on average."""
    draws, packets = random.Random(seed), []
    for a, b in ring.real:
        time = float(span.start)
        pause_at = time + draws.expovariate(1 / (200 * MS)) if in_bursts else span.stop
        while time < span.stop:
            packets.append((int(time), f"e{a}", f"e{b}", 1500))
            time += 1 + draws.expovariate(mbps / 8e3 / 1500)
            if time > pause_at:
                time += draws.expovariate(1 / (200 * MS))
                pause_at = time + draws.expovariate(1 / (200 * MS))
    return packets


def stand_ins(settings: Settings, span: range, seed: int, download_mbps: float) -> list[Packet]:
    """For a benchmark's applications: calls and pings at their own pace, and paced downloads."""
    draws = random.Random(seed)
    packets: list[Packet] = []

    def pace(sender: str, to: str, size: int, every: int) -> None:
        times = range(span.start + draws.randrange(every), span.stop, every)
        packets.extend((time + draws.randrange(50_000), sender, to, size) for time in times)

    for app in settings["apps"]:
        words, client = app["command"].removeprefix("exec ").split(), app["on"]
        if not isinstance(client, str) or "--server" in words:
            continue
        if words[0] == "iperf3":
            every = int(1500 * 8e3 / download_mbps)
            pace(words[2], client, 1500, every)
            pace(client, words[2], 52, 2 * every)
        else:
            size, every = (
                (84, 20 * MS) if words[0] == "ping" else (1228, int(words[4].removesuffix("ms")) * MS)
            )
            pace(client, words[-1], size, every)
            pace(words[-1], client, size, every)
    return packets
