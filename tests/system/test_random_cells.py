"""What a cell promises, judged on seeded random cells from their results' tables alone."""

import bisect
import itertools
import random

import pytest
from support.offline import MS, Packet, send
from support.program import DEGRADED
from support.scenario import PLACES, endpoint, scenario
from support.trial import Trial

DURATION = 1500 * MS
# A member has at most two packets that have had their turns and have not left.
SLACK_BYTES = 2 * 1500
WAYS = ("up", "down")


def random_member(draw, name):
    member = {"name": name, "lat": 40 + draw.random(), "lon": -4 + draw.random()}
    member["discipline"] = draw.choice(["tail_drop", "tail_drop", "head_drop", "fq_codel"])
    member["queue"] = draw.choice(["50 ms", "300 ms", "40 kB", "30 packets"])
    member["access_delay"] = draw.choice(["0 ms", "0 ms", "3 ms", "30 ms"])
    member.update(
        draw.choice([{}, {}, {"up_rate": "1 Mbit/s", "down_rate": "2 Mbit/s", "down_rate_max": "9 Mbit/s"}])
    )
    if draw.random() < 0.5:
        member["handover"] = {
            "outage": draw.choice(["1 ms", "40 ms", "170 ms"]),
            "outage_every_slot": draw.random() < 0.7,
            "during_outage": draw.choice(["hold", "hold", "drop", 0.5]),
        }
    return member


def random_cell(draw):
    names = [f"m{number}" for number in range(draw.randint(1, 4))]
    rates = {f"{way}_rate": draw.choice(["4 Mbit/s", "8 Mbit/s", ["3 Mbit/s", "9 Mbit/s"]]) for way in WAYS}
    fades = [{"rate": "500 kbit/s"}, {"down_rate": "3 Mbit/s"}, {"down": True}]
    starts = [draw.randrange(1200) for _ in range(draw.randrange(3))]
    return scenario(
        seed=draw.randrange(1000),
        duration=f"{DURATION} ns",
        time={"dilation": 150, "epoch": draw.choice(["1 ms", "20 ms", "100 ms"])},
        shells=[{"name": "s", "altitude": "1000 km", "inclination": 60, "planes": 24, "per_plane": 24}],
        handover={"slot": "45 s", "in_flight": draw.choice(["forward", "forward", "drop"])},
        gateways=[{"name": "g", "lat": 42, "lon": 0}],
        endpoints=[*(random_member(draw, name) for name in names), {"name": "server", "gateway": "g"}],
        cells=[{"members": names, "neighbours": 0, "sharing": draw.choice(["fair", "fifo"]), **rates}],
        events=[
            {"at": f"{at} ms", "until": f"{at + 200} ms", "node": draw.choice(names), **draw.choice(fades)}
            for at in starts
        ],
        record={"hops": True, "buckets": True},
    )


def random_packets(draw, names):
    """Bursts of mixed sizes between any two endpoints, which overload the cell most of the time."""
    packets, sent = [], 0
    while (sent := sent + draw.randrange(draw.choice([1] * 30 + [40]) * 4 * MS)) < DURATION:
        sender, receiver = draw.sample(names, 2)
        for _ in range(draw.choice([1, 1, 2, 15])):
            fields = {"src_port": draw.randrange(3), "ecn": draw.choice([0, 2])}
            fields.update(bytes=draw.choice([60, 700, 1500, 1500]), ttl=draw.choice([64] * 20 + [1]))
            packets.append(Packet(sent, sender, receiver, **fields))
    return packets


class Departures:
    """Packets that left on some links, as rows of hops.csv with their `bytes`."""

    def __init__(self, hops):
        self.hops = sorted(hops, key=lambda hop: hop["left_ns"])
        self.times = [hop["left_ns"] for hop in self.hops]
        self._sums = [0, *itertools.accumulate(hop["bytes"] for hop in self.hops)]

    def bytes_in(self, start, end):
        return self._sums[bisect.bisect(self.times, end)] - self._sums[bisect.bisect(self.times, start)]


class Rate:
    """From bit/s by the start of each epoch for which it is known. The last holds on."""

    def __init__(self, by_time):
        self.steps = [next(same) for _, same in itertools.groupby(sorted(by_time.items()), lambda s: s[1])]
        self.times = [time for time, _ in self.steps]

    def at(self, time):
        """In bytes a nanosecond."""
        return self.steps[max(bisect.bisect(self.times, time) - 1, 0)][1] / 8e9

    def bytes_in(self, start, end):
        return sum((b - a) * self.at(a) for a, b in pieces(start, end, self.times))


def pieces(start, end, cuts):
    return itertools.pairwise(sorted({start, end, *(cut for cut in cuts if start < cut < end)}))


class Member:
    def __init__(self, result, own_links, name, way):
        sizes = {row["id"]: row["bytes"] for row in result.packets}
        end = "from" if way == "up" else "to"
        self.name = name
        self.sent = Departures(
            {**hop, "bytes": sizes[hop["id"]]}
            for hop in result.table("hops")
            if hop[end] == name and hop["left_ns"] < DURATION
        )
        links = [row for row in own_links if row["endpoint"] == name and row["satellite"]]
        self.rate = Rate({row["time_ns"]: row[f"{way}_bps"] for row in links})
        self.outages = [
            (row["time_ns"], row["time_ns"] + row["outage_ns"])
            for row in result.table("handovers")
            if row["endpoint"] == name
        ]
        self.backlogs = []
        for hop in sorted(self.sent.hops, key=lambda hop: hop["arrived_ns"]):
            if not self.backlogs or hop["arrived_ns"] > self.backlogs[-1][1]:
                self.backlogs.append([hop["arrived_ns"], 0])
            self.backlogs[-1][1] = max(self.backlogs[-1][1], hop["left_ns"])

    def is_out(self, time):
        return any(start <= time < end for start, end in self.outages)

    def waits(self, cuts):
        """Spans in which it has a packet, can be reached and keeps its rate, and that hold none of `cuts`."""
        cuts = [*cuts, *self.rate.times, *itertools.chain(*self.outages)]
        return [span for whole in self.backlogs for span in pieces(*whole, cuts) if not self.is_out(span[0])]


def assert_within_rate(sent, rate, slack):
    least = 0
    for time in sent.times:
        excess = sent.bytes_in(-1, time) - rate.bytes_in(0, time)
        assert excess - least <= slack + 1, f"too fast at {time}"
        least = min(least, excess)


def assert_served_as_promised(result, own_links, cell, way):
    members = [Member(result, own_links, name, way) for name in cell["members"]]
    sent = Departures(hop for member in members for hop in member.sent.hops)
    rows = [row for row in result.table("buckets") if row["bucket"] == f"cell_{way}link"]
    rate = Rate({row["time_ns"]: row["rate_bps"] for row in rows})
    slack = SLACK_BYTES * len(members)
    assert_within_rate(sent, rate, slack)
    for member in members:
        assert_within_rate(member.sent, member.rate, SLACK_BYTES)
        for hop in member.sent.hops:
            assert not member.is_out(hop["left_ns"]), hop
            for limit in (rate, member.rate):
                assert limit.bytes_in(hop["arrived_ns"], hop["left_ns"]) > hop["bytes"] - 1, hop
        for start, end in member.waits(rate.times):
            cell_busy = (sent.bytes_in(start, end) + slack) / rate.at(start)
            link_busy = (member.sent.bytes_in(start, end) + SLACK_BYTES) / member.rate.at(start)
            assert cell_busy + link_busy >= end - start, f"idle while {member.name} waits from {start}"
    for one, other in itertools.permutations(members, 2) if cell["sharing"] == "fair" else ():
        for start, end in one.waits(rate.times):
            if one.rate.at(start) >= rate.at(start):
                lead = other.sent.bytes_in(start, end) - one.sent.bytes_in(start, end)
                assert lead <= 2 * SLACK_BYTES, f"{other.name} is ahead of {one.name} from {start}"
    assert len(sent.hops) > 50


def answers(result):
    hops = ({**hop, "host": None} for hop in result.table("hops"))
    tables = (result.packets, hops, result.table("links"), result.table("buckets"))
    return [sorted(str(list(row.values())) for row in table) for table in tables]


@pytest.mark.parametrize("seed", range(8))
def test_a_random_cell_keeps_its_promises_on_any_hosts(skein, seed):
    draw = random.Random(seed)
    settings = random_cell(draw)
    packets = random_packets(draw, [one["name"] for one in settings["endpoints"]])
    alone = send(skein, settings, packets)
    # links.csv has the lesser of a link's rate and its cell's, so a vast cell shows the links' own.
    vast = {**settings["cells"][0], "up_rate": "100 Gbit/s", "down_rate": "100 Gbit/s"}
    own_links = skein.run({**settings, "cells": [vast]}, "--offline").table("links")
    for way in WAYS:
        assert_served_as_promised(alone, own_links, settings["cells"][0], way)
    assert answers(send(skein, settings, packets, hosts=draw.choice([2, 3, 5]))) == answers(alone)


@pytest.mark.parametrize("traced_mbps", [1, 500])
def test_a_traced_member_of_a_vast_cell_has_the_burst_of_a_lone_terminal(skein, traced_mbps):
    (skein.folder / "link.csv").write_text(f"time_s,rate_mbps\n0,{traced_mbps}\n0.2,0\n0.3,{traced_mbps}\n")
    member = endpoint("madrid", trace="link.csv", trace_end="hold", burst="20 kB", queue="100 kB")
    lone = scenario(duration="600 ms", endpoints=[member, endpoint("london")], record={"hops": True})
    cell = {"members": "madrid", "neighbours": 0, "up_rate": "100 Gbit/s", "down_rate": "100 Gbit/s"}
    times = [10] * 30 + [290] * 30
    packets = [(sent * MS + number, "madrid", "london", 1000) for number, sent in enumerate(times, 1)]

    def departures(settings):
        hops = send(skein, settings, packets).table("hops")
        return [hop["left_ns"] for hop in hops if hop["from"] == "madrid"]

    expected = departures(lone)
    assert len(expected) == 60
    assert departures({**lone, "cells": [cell]}) == pytest.approx(expected, abs=3000)


@pytest.mark.parametrize("epoch", ["10 ms", "100 ms"])
def test_a_packet_whose_turn_ends_in_a_traces_gap_leaves_as_the_gap_ends(skein, epoch):
    (skein.folder / "link.csv").write_text("time_s,rate_mbps\n0,20\n0.2,0\n0.33,20\n")
    settings = scenario(
        duration="600 ms",
        time={"epoch": epoch},
        endpoints=[endpoint("madrid", trace="link.csv", trace_end="hold"), endpoint("london")],
        cells=[{"members": "madrid", "neighbours": 0, "up_rate": "80 kbit/s", "down_rate": "80 kbit/s"}],
        record={"hops": True},
    )
    hops = send(skein, settings, [(sent * MS, "madrid", "london", 1000) for sent in (10, 150)]).table("hops")
    assert [hop["left_ns"] for hop in hops if hop["from"] == "madrid"] == [110 * MS, 330 * MS]


@pytest.mark.faults
@pytest.mark.parametrize("busy", [None, "200 %"])
def test_a_members_link_is_recorded_once_an_epoch_after_its_cells_host_is_lost(machines, busy):
    """A cell is on its first member's host. The probes do not touch it."""
    cluster = machines(3)
    members = [
        {"name": f"m{number}", "lat": 40, "lon": number, "host": host}
        for number, host in enumerate(cluster.names)
    ]
    probes = [endpoint(name, host=host) for name, host in zip(PLACES, cluster.names)]
    cell = {"members": [member["name"] for member in members], "up_rate": "9 Mbit/s", "down_rate": "9 Mbit/s"}
    trial = Trial(
        cluster,
        6,
        gateways=[{"name": "g", "lat": 42, "lon": 0}],
        endpoints=probes + members,
        cells=[cell],
        traffic=[{"cell": "m0", "busy": busy}] if busy else [],
    ).wait_for_traffic()
    trial.kill(["h0"])
    result = trial.finish(DEGRADED)
    trial.check(result)
    for name in ("m1", "m2"):
        epochs = [row["epoch"] for row in result.table("links") if row["endpoint"] == name]
        assert epochs == list(range(60))


@pytest.mark.faults
def test_packets_for_a_lost_hosts_member_of_a_cell_are_host_lost(machines):
    cluster = machines(3)
    member = {"name": "m", "lat": 40, "lon": 0, "host": "h1", "loss": "50 %"}
    server = {"name": "v", "gateway": "g", "host": "h0"}
    probes = [endpoint(name, host=host) for name, host in zip(PLACES, cluster.names)]
    trial = Trial(
        cluster,
        8,
        gateways=[{"name": "g", "lat": 42, "lon": 0}],
        endpoints=[*probes, member, server],
        cells=[{"members": "m", "up_rate": "9 Mbit/s", "down_rate": "9 Mbit/s"}],
        traffic=[],
        apps=[{"on": "v", "command": "while :; do ping -q -c 1 -W 0.02 m; done"}],
    )
    cluster.skein.wait_for_run_time(trial.run, 1, *cluster.options)
    trial.kill(["h1"])
    result = trial.finish(DEGRADED)
    down_ns = next(host["down_at_ns"] for host in result.summary["hosts"] if host["name"] == "h1")
    later = [row for row in result.packets if row["to"] == "m" and row["sent_ns"] > down_ns + 3e9]
    assert len(later) > 10
    assert [row for row in later if row["detail"] == "loss"] == []
    assert "host_lost" in {row["fate"] for row in later}
