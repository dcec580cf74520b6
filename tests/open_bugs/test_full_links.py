"""At full links, a `valid` run with a lead or a sample should give a pair what the exact model does."""

import random
from statistics import fmean

from marks import open_bug
from support.offline import MS, Packet, send
from support.program import LATE, VALID

MIXED = [{"size": "64 B", "share": 1}, {"size": "1200 B", "share": 2}]


def poisson(sender, to, gap_ns, from_ms, until_ms, **fields):
    draws, sent, packets = random.Random(1), from_ms * MS, []
    while (sent := sent + 1 + int(draws.expovariate(1 / gap_ns))) < until_ms * MS:
        packets.append(Packet(sent, sender, to, **fields))
    return packets


def figures(result, sender):
    """Percent lost, and mean delay in ms."""
    rows = [row for row in result.packets if row["from"] == sender]
    delays = [row["due_ns"] - row["sent_ns"] for row in rows if row["fate"] == "delivered"]
    return 100 - 100 * len(delays) / len(rows), fmean(delays) / MS


def assert_as_exact(skein, world, background, packets, sender):
    result = send(skein, {**world, "background": background}, packets, expect=(VALID, LATE))
    if result.summary["verdict"] == "valid":
        loss, delay = figures(result, sender)
        exact_loss, exact_delay = figures(send(skein, world, packets), sender)
        assert abs(loss - exact_loss) < 1 and abs(delay - exact_delay) < 0.5


def shell(altitude, inclination, planes, per_plane):
    keys = {"altitude": altitude, "inclination": inclination, "planes": planes, "per_plane": per_plane}
    return [{"name": "s", "phasing": 0, **keys}]


@open_bug("light-pair-behind-cold-links")
def test_a_lead_gives_a_light_pair_its_loss_at_a_link_that_a_full_one_feeds(skein):
    east, west = {"lat": 25.04, "lon": 44.06}, {"lat": 26.02, "lon": 3.6}
    world = {
        "duration": "4 s",
        "shells": shell("1300 km", 53, 14, 14),
        "time": {"dilation": 0},
        "isl": {"rate": "400 Mbit/s", "queue": "100 ms"},
        "satellite": {"rate": "8 Gbit/s", "discipline": "dualpi2"},
        "terminal": {"up_rate": "200 Mbit/s", "down_rate": "2 Gbit/s", "min_elevation": 10},
        "terminals": [
            {"name": "east", "count": 20, "radius": "300 km", **east},
            {"name": "west", "count": 20, "radius": "20 km", **west},
        ],
        "endpoints": [
            {"name": "sink", **east},
            {"name": "light", "lat": 28.39, "lon": 31.64, "up_rate": "20 Mbit/s"},
        ],
        "traffic": [
            {"from": "west", "to": "east", "rate": "400 Mbit/s", "size": "1200 B"},
            {"from": "west", "to": "east", "rate": "460 Mbit/s", "sizes": MIXED, "start": "2 s"},
            {"along": ["light", "sink"], "busy": "30 %"},
        ],
    }
    packets = poisson("light", "sink", 145_000, 2000, 3900, bytes=100)
    assert_as_exact(skein, world, {"lead": "1 s", "pairs": [["sink", "light"]]}, packets, "light")


@open_bug("sample-forgets-a-backlog")
def test_a_sample_keeps_a_backlog_through_a_change_of_routes(skein):
    groups = {"a": -4.84, "b": 11.84, "c": 26.5, "d": 58.59, "e": 77.55}
    world = {
        "duration": "3 s",
        "shells": shell("1000 km", 0, 1, 24),
        "time": {"dilation": 10},
        "isl": {"rate": "1 Gbit/s", "queue": "100 ms"},
        "satellite": {"rate": "2 Gbit/s"},
        "gateway": {"rate": "10 Gbit/s", "min_elevation": 10, "antennas": 1},
        "terminal": {"up_rate": "5 Gbit/s", "down_rate": "5 Gbit/s", "min_elevation": 10},
        "gateways": [{"name": "near", "lat": 0, "lon": -3.84}, {"name": "far", "lat": 0, "lon": 59.59}],
        "terminals": [
            {"name": name, "count": 20, "lat": 0, "lon": lon, "radius": "20 km"}
            for name, lon in groups.items()
        ],
        "endpoints": [
            {"name": "sink", "lat": 1.45, "lon": 47.25, "up_rate": "50 Mbit/s", "down_rate": "200 Mbit/s"},
            {"name": "orbit", "satellite": "s/0/0"},
        ],
        "traffic": [
            {"from": "gateway", "to": "c", "rate": "900 Mbit/s", "sizes": MIXED, "stop": "1500 ms"},
            {"from": "a", "to": "e", "rate": "450 Mbit/s", "sizes": MIXED},
            {"from": "b", "to": "d", "rate": "100 Mbit/s", "size": "500 B"},
        ],
        "events": [{"at": "1300 ms", "until": "1500 ms", "node": "near", "down": True}],
    }
    # The later ones dilute the run's estimate of its error, which is too low, until it passes.
    packets = poisson("orbit", "sink", 100_000, 1200, 1300, bytes=100)
    packets += poisson("orbit", "sink", 50_000, 2000, 3000, bytes=100)
    assert_as_exact(skein, world, {"sample": 0.1}, packets, "orbit")
