"""With every bucket hot, a run with a lead gives each real packet the exact model's fate and times."""

import random

import pytest
from support.offline import MS, SHELL, as_run, event, send, stream, world
from support.scenario import scenario

# Satellite k is over longitude 15 k. The narrow links, the background's ends and shares, and the real pairs.
RINGS = {
    "one": ([1], [(1, 2, 1)], [(0, 5)]),
    "cross2": ([1, 3], [(1, 2, 1), (3, 4, 1)], [(0, 5)]),
    "cross3": ([1, 2, 3], [(1, 2, 1), (2, 3, 1), (3, 4, 1)], [(0, 5)]),
    "follow2": ([1, 3], [(0, 5, 1)], [(0, 5)]),
    "follow3": ([1, 2, 3], [(0, 5, 1)], [(0, 5)]),
    "mixed3": ([1, 2, 3], [(0, 5, 0.5), (1, 2, 0.5), (2, 3, 0.5), (3, 4, 0.5)], [(0, 5)]),
    "apart": ([0, 5], [(0, 6, 1)], [(0, 1), (5, 6)]),
}


def poisson(draw, pair, bps, until, size=1500):
    sent, packets = 0, []
    while (sent := sent + 1 + int(draw.expovariate(bps / 8e9 / size))) < until:
        packets.append((sent, *pair, size))
    return packets


def real_rows(result):
    """Only a lead marks packets as rough, and with every bucket hot it must mark none."""
    assert not any(row.get("rough") for row in result.packets)
    return [{key: value for key, value in row.items() if key != "rough"} for row in result.packets]


def compare(skein, settings, packets, lead="100 ms", workers=1, checked=True):
    exact = send(skein, settings, packets)
    ahead = send(
        skein,
        {**settings, "background": {"lead": lead, "hot": "0 %"}},
        packets,
        workers=workers,
        checked=checked,
    )
    assert real_rows(ahead) == real_rows(exact)
    if settings.get("record", {}).get("hops"):
        assert ahead.table("hops") == exact.table("hops")
    assert not ahead.summary["exact"]
    return exact, ahead


@pytest.mark.parametrize("name", RINGS)
def test_a_ring_whose_bottlenecks_real_load_overfills(skein, name):
    narrow, background, pairs = RINGS[name]
    settings = scenario(
        duration="1 s",
        time={"dilation": 0},
        shells=[{"name": "r", "altitude": "1000 km", "inclination": 0, "planes": 1, "per_plane": 24}],
        isl={"rate": "10 Gbit/s", "queue": "20 ms"},
        terminal={"up_rate": "1 Gbit/s", "down_rate": "1 Gbit/s"},
        gateways=[],
        endpoints=[{"name": f"e{k}", "lat": 0, "lon": 15 * k} for k in (0, 1, 5, 6)],
        terminals=[
            {"name": f"g{k}", "count": 20, "lat": 0, "lon": 15 * k, "radius": "20 km"} for k in range(7)
        ],
        traffic=[
            {"from": f"g{a}", "to": f"g{b}", "rate": f"{90 * share} Mbit/s", "size": "1200 B"}
            for a, b, share in background
        ],
        events=[{"at": "0 s", "link": [f"r/0/{k}", f"r/0/{k + 1}"], "rate": "100 Mbit/s"} for k in narrow],
    )
    draw = random.Random(name)
    packets = [one for a, b in pairs for one in poisson(draw, (f"e{a}", f"e{b}"), 40e6, 1000 * MS)]
    exact, ahead = compare(skein, settings, packets, workers=draw.choice([1, 2]))
    assert exact.summary["real"]["queue_full"] > 100
    # The background never sees a real packet.
    assert as_run(ahead) == skein.run(settings, "--offline").summary["synthetic"]


def random_world(draw):
    """A fast sky with full queues, in which each feature that a lead allows may be on."""

    def queue():
        disciplines = ["tail_drop"] * 3 + ["codel", "fq_codel", "dualpi2"]
        return {"queue": draw.choice(["5 ms", "40 ms", "20 kB"]), "discipline": draw.choice(disciplines)}

    outages = [{}, {"outage": "20 ms"}, {"outage": "30 ms", "during_outage": "hold"}]
    places = {"west": (40, -5), "east": (45, 35), "south": (10, 20)}
    flows = [("west", "east"), ("east", "gateway"), ("gateway", "south"), ("south", "west")]
    fade = {"node": "g0", "rate": "2 Mbit/s", "loss": "5 %"}
    return scenario(
        seed=draw.randrange(1000),
        duration="900 ms",
        time={"dilation": draw.choice([1, 50]), "epoch": draw.choice(["20 ms", "3 ms", "100 ms"])},
        shells=[SHELL],
        satellite={"rate": draw.choice(["20 Mbit/s", "1 Gbit/s"]), **queue()},
        isl={"rate": "10 Mbit/s", **queue()},
        gateway={"rate": "8 Mbit/s", "antennas": draw.choice([1, 4]), **queue()},
        gateways=[{"name": "g0", "lat": 48, "lon": 8}, {"name": "g1", "lat": 20, "lon": 30}],
        handover={"in_flight": draw.choice(["forward", "drop"]), **draw.choice(outages)},
        routing=draw.choice([{}, {}, {"split": "flow"}, {"split": "packet"}]),
        endpoints=[
            *({"name": name[0], "lat": lat, "lon": lon} for name, (lat, lon) in places.items()),
            {"name": "v", "gateway": "g0"},
        ],
        terminals=[
            {"name": name, "count": 30, "lat": lat, "lon": lon, "radius": "400 km"}
            for name, (lat, lon) in places.items()
        ],
        traffic=[
            {"from": a, "to": b, "rate": "12 Mbit/s", "size": draw.choice(["300 B", "1200 B", "3000 B"])}
            for a, b in flows
        ]
        + draw.choice([[], [{"along": ["v", "s"], "busy": "50 %"}]]),
        events=draw.choice([[], [event(300 * MS, 500 * MS, **fade)]]),
        changes=draw.choice([[], [{"known": "400 ms", "node": "g1", "down": True}]]),
        record={"hops": True},
    )


# In 13, packets that wait in a satellite's own bucket follow their terminals through a handover.
# In 166, load along a pair's path does not.
@pytest.mark.parametrize("seed", [*range(10), 13, 166])
def test_a_random_world(skein, seed):
    draw = random.Random(seed)
    settings = random_world(draw)
    packets = [
        one for pair in ("we", "ew", "sv", "vs", "ev") for one in poisson(draw, pair, 3e6, 900 * MS, 1000)
    ]
    exact, _ = compare(
        skein, settings, packets, draw.choice(["10 ms", "150 ms", "2 s"]), draw.choice([1, 2, 3])
    )
    assert 0 < exact.summary["real"]["delivered"] < len(packets)


@pytest.mark.parametrize("seed, hosts", [(0, 1), (1, 1), (13, 1), (2, 2)])
def test_a_random_world_with_cells_that_have_no_endpoint(skein, seed, hosts):
    draw = random.Random(seed)
    settings = random_world(draw)
    for group in settings["terminals"]:
        group["radius"] = "100 km"
    rates = {"up_rate": "9 Mbit/s", "down_rate": "7 Mbit/s"}
    settings["cells"] = [
        {"members": group, "sharing": draw.choice(["fair", "fifo"]), **rates}
        for group in ("west", "east", "south")
    ]
    packets = [one for pair in ("we", "ew", "sv", "vs") for one in poisson(draw, pair, 3e6, 900 * MS, 1000)]
    exact = send(skein, settings, packets)
    ahead = send(skein, {**settings, "background": {"lead": "150 ms", "hot": "0 %"}}, packets, hosts=hosts)
    assert real_rows(ahead) == real_rows(exact)
    assert exact.summary["real"]["queue_full"] > 0
    assert as_run(ahead) == skein.run(settings, "--offline").summary["synthetic"]


def test_routers_and_totals_count_each_packet_once(skein):
    """With room for all, real packets alter no synthetic packet's way."""
    settings = world(
        terminals=[{"name": "u", "count": 20, "lat": 47, "lon": 7, "radius": "900 km"}],
        traffic=[{"from": "u", "to": "gateway", "rate": "5 Mbit/s"}],
    )
    exact, ahead = compare(
        skein, settings, stream("a", "v", MS, 1500 * MS) + stream("v", "a", MS, 1500 * MS), checked=False
    )
    assert ahead.table("nodes") == exact.table("nodes")
    assert ahead.summary["releases"] == exact.summary["releases"]


@pytest.mark.parametrize("seed", range(3))
def test_with_cold_buckets_no_answer_depends_on_the_workers(skein, seed):
    draw = random.Random(100 + seed)
    settings = {**random_world(draw), "background": {"lead": "30 ms"}}
    table = skein.folder / "packets.csv"
    packets = sorted(one for pair in ("we", "sv", "ve") for one in poisson(draw, pair, 3e6, 900 * MS))
    table.write_text("sent_ns,from,to,bytes\n" + "".join("{},{},{},{}\n".format(*one) for one in packets))
    one, three = (skein.run(settings, "--offline", "--packets", table, "--workers", n) for n in (1, 3))
    assert one.packets == three.packets
