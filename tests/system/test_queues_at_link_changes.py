"""An endpoint's queue through handovers, outages, traces and `down` events, against a plain model.

The model holds each packet and a count of tokens, and steps through time. It looks nowhere ahead, and reads
from the result only which satellite the endpoint had, and when packets came to its link.
"""

import collections
import random

import pytest
from support.offline import EPOCH, MS, event, satellites_of, send, stream, world
from test_link_settings import run_offline

SLOT = 200 * MS


class Case:
    """A random link. Its queue never fills, and nothing changes in the run's last epochs."""

    def __init__(self, skein, seed):
        draw = random.Random(seed)
        self.outage, self.overlap = draw.choice([(0, 0), (30, 0), (70, 0), (50, 10), (10, 10)])
        self.holds, self.drops_in_flight = draw.random() < 0.5, draw.random() < 0.15
        self.every_slot = self.outage > self.overlap and draw.random() < 0.5
        self.burst = draw.choice([0, 4000, 30_000])
        self.steps = [(0, 4000)]  # From when, and kbit/s.
        handover = {"outage": f"{self.outage} ms", "overlap": f"{self.overlap} ms"}
        handover.update(outage_every_slot=self.every_slot, during_outage="hold" if self.holds else "drop")
        user = {"up_rate": "4 Mbit/s", "down_rate": "4 Mbit/s", "queue": "1800 kB", "handover": handover}
        user.update(burst=f"{self.burst} B", discipline=draw.choice(["tail_drop", "head_drop"]))
        if draw.random() < 0.5:
            times = [0, *sorted(draw.sample(range(1, 1500), 60))]
            self.steps = [(time * MS, draw.choice([0, 100, 4000, 16_000])) for time in times]
            self.steps.append((1500 * MS, 8000))
            rows = "".join(f"{time // MS},{kbps}\n" for time, kbps in self.steps)
            (skein.folder / "link.csv").write_text("time_ms,rate_kbps\n" + rows)
            del user["up_rate"], user["down_rate"]
            user |= {"trace": "link.csv", "trace_holes": "hold", "trace_end": "hold"}
        self.settings = world(
            user,
            seed=seed,
            duration="4 s",
            time={"dilation": 100, "epoch": f"{EPOCH} ns"},
            handover={
                "slot": "20 s",
                "policy": draw.choice(["highest", "spread", "spread"]),
                "in_flight": "drop" if self.drops_in_flight else "forward",
            },
        )
        used = satellites_of(run_offline(skein, self.settings))

        def span():
            start = draw.randrange(1, 70) * EPOCH
            return start, start + draw.randrange(1, 12) * EPOCH

        self.fades = sorted((*span(), draw.choice([500, 2000, 20_000])) for _ in range(draw.randrange(4)))
        self.downs = []
        for start, end in (span() for _ in range(draw.randrange(1, 6))):
            lately = used[max(start // EPOCH - draw.randrange(15), 0)]
            self.downs.append((start, end, draw.choice(["a", lately, lately])))
        self.settings["events"] = [
            *(event(start, end, node="a", rate=f"{kbps} kbit/s") for start, end, kbps in self.fades),
            *(event(start, end, node=node, down=True) for start, end, node in self.downs),
        ]
        self.packets = [
            (sent + number, *ends, draw.randrange(60, 1500))
            for ends in (("a", "v"), ("v", "a"))
            for sent in draw.sample(range(MS, 1200 * MS, 1009), 25)
            for number in range(draw.choice([1, 1, 10, 40, 120]))
        ]

    def bytes_per_ns(self, now):
        faded = [kbps for start, end, kbps in self.fades if start <= now < end]
        return (faded or [kbps for time, kbps in self.steps if time <= now])[-1] / 8e6

    def is_down(self, node, now):
        return any(start <= now < end and name == node for start, end, name in self.downs)


def plain_model(case, satellites, arrivals):
    """`arrivals` are (time, id, bytes). Returns when each packet that is not lost leaves."""
    moments = {*range(0, len(satellites) * EPOCH, EPOCH), *(time for time, _ in case.steps)}
    moments |= {time + (case.outage - case.overlap) * MS for time in range(0, len(satellites) * EPOCH, EPOCH)}
    coming = collections.defaultdict(list)
    for time, *packet in sorted(arrivals):
        coming[time].append(packet)
    moments = sorted(time for time in {*moments, *coming} if time < len(satellites) * EPOCH)
    queue, left = collections.deque(), {}  # Of [id, bytes to send, satellite].
    tokens, outage_end, satellite = case.burst, 0, satellites[0]
    for now, then in zip(moments, moments[1:]):
        if now % EPOCH == 0 and now > 0:
            before, satellite = satellite, satellites[now // EPOCH]
            is_new = satellite != before or (case.every_slot and now % SLOT == 0)
            has_outage = is_new and before and satellite and case.outage > case.overlap
            if has_outage:
                outage_end = now + (case.outage - case.overlap) * MS
            is_broken = has_outage or (is_new and case.outage > 0 and case.overlap == 0)
            if case.is_down("a", now) or (is_broken and not case.holds) or (is_new and case.drops_in_flight):
                queue.clear()
            queue = collections.deque(packet for packet in queue if not case.is_down(packet[2], now))
        rate = case.bytes_per_ns(now)
        is_silent = rate == 0 or (case.holds and now < outage_end)
        for number, size in coming[now]:
            if satellite and (case.holds or now >= outage_end):
                queue.append([number, size, satellite])
        if queue and is_silent:
            tokens = 0
            continue
        while queue and queue[0][1] <= tokens + rate * (then - now):
            number, size, _ = queue.popleft()
            now += max(size - tokens, 0) / rate
            tokens = max(tokens - size, 0)
            left[number] = now
        tokens += rate * (then - now)
        if queue:
            queue[0][1] -= tokens
        tokens = 0 if queue else min(tokens, case.burst)
    assert not queue
    return left


def assert_same(crossed, expected):
    """`crossed` are rows of hops.csv. They count a wait not to overtake as time before leaving."""
    assert sorted(crossed) == sorted(expected)
    arrival = 0
    for number, leaves in expected.items():
        hop = crossed[number]
        arrival = max(leaves + hop["delay_ns"], arrival + 1)
        assert hop["left_ns"] + hop["delay_ns"] == pytest.approx(arrival, abs=200), hop


@pytest.mark.parametrize("seed", range(16))
def test_an_endpoints_link_does_what_a_plain_model_does(skein, seed):
    case = Case(skein, seed)
    result = send(skein, case.settings, case.packets, hosts=1 + seed % 3)
    satellites = satellites_of(result)
    satellites += satellites[-1:] * 100
    hops = collections.defaultdict(list)
    for hop in sorted(result.table("hops"), key=lambda hop: hop["hop"]):
        hops[hop["id"]].append(hop)
    ups = [(row["sent_ns"], row["id"], row["bytes"]) for row in result.packets if row["from"] == "a"]
    crossed = {number: way[0] for number, way in hops.items() if way[0]["from"] == "a"}
    assert_same(crossed, plain_model(case, satellites, ups))

    # Going down, those that ended at the endpoint's satellite had come to its link.
    downs = []
    for row in result.packets:
        way = [hop for hop in hops[row["id"]] if hop["to"] != "a"]
        if row["to"] == "a" and way:
            came = way[-1]["left_ns"] + way[-1]["delay_ns"]
            if way[-1]["to"] == satellites[came // EPOCH]:
                downs.append((came, row["id"], row["bytes"]))
    crossed = {number: way[-1] for number, way in hops.items() if way and way[-1]["to"] == "a"}
    assert_same(crossed, plain_model(case, satellites, downs))


def flood(sender, to):
    """20 Mbit/s for 990 ms."""
    return stream(sender, to, every=MS // 2, until=990 * MS)


def test_what_a_satellite_held_as_it_went_down_takes_no_turn(skein):
    settings = world(satellite={"rate": "10 Mbit/s", "queue": "1 s"})
    satellite = satellites_of(run_offline(skein, settings))[0]
    settings["events"] = [event(1000 * MS, 1100 * MS, node=satellite, down=True)]
    result = send(skein, settings, [*flood("a", "v"), (1200 * MS, "a", "v", 100)], hosts=2)
    *others, last = sorted(result.packets, key=lambda row: row["id"])
    assert satellites_of(result)[1200 * MS // EPOCH] == satellite
    assert sum(row["fate"] == "no_link" for row in others) > 900
    assert last["fate"] == "delivered" and last["wait_ns"] < MS


def test_an_antennas_queue_outlasts_the_satellite_that_it_has_left(skein):
    settings = world(
        duration="2 s",
        time={"dilation": 100, "epoch": f"{EPOCH} ns"},
        handover={"slot": "100 s"},
        gateway={"antennas": 1, "rate": "10 Mbit/s", "queue": "1 s"},
    )
    hops = send(skein, settings, flood("v", "a")).table("hops")
    (_, first), *_, (_, last) = sorted((hop["left_ns"], hop["to"]) for hop in hops if hop["from"] == "g")
    assert first != last
    settings["events"] = [event(1400 * MS, 2000 * MS, node=first, down=True)]
    assert {row["fate"] for row in send(skein, settings, flood("v", "a")).packets} == {"delivered"}


@pytest.mark.parametrize("queue", ["100 packets", "125 kB"])
def test_a_down_frees_no_room_in_a_queue_before_it_starts(skein, queue):
    """The queue holds a second of packets, most of them for the satellite that the endpoint has left."""
    settings = world(
        {"up_rate": "1 Mbit/s", "queue": queue},
        duration="2 s",
        time={"dilation": 100, "epoch": f"{EPOCH} ns"},
        handover={"slot": "100 s"},
    )
    used = satellites_of(run_offline(skein, settings))
    assert used[49] != used[50]
    packets = [(sent, "a", "v", 1250) for sent in range(1, 1900 * MS, 3_100_007)]
    down = {"node": used[49], "down": True, "until": "2 s"}

    def outcome(**events):
        result = send(skein, {**settings, **events}, packets)
        refused = [row["sent_ns"] for row in result.packets if row["fate"] == "queue_full"]
        backlogs = [row["up_queue_ns"] for row in result.table("links") if row["endpoint"] == "a"]
        return [sent for sent in refused if sent < 1400 * MS], backlogs[: 1400 * MS // EPOCH]

    refused, backlogs = outcome(events=[{"at": "1400 ms", **down}])
    for others in ({}, {"changes": [{"known": "1400 ms", **down}]}):
        assert (refused, pytest.approx(backlogs, abs=10)) == outcome(**others)


@pytest.mark.parametrize("ends", [("u", "gateway"), ("gateway", "u")], ids=["up", "down"])
def test_a_down_frees_no_room_in_a_synthetic_terminals_queue_before_it_starts(skein, ends):
    """The terminal stands where the endpoint does. It leaves its satellite at 1 s, with a full queue."""
    link = {"up_rate": "1 Mbit/s", "down_rate": "1 Mbit/s", "queue": "125 kB"}
    settings = world(
        duration="2 s",
        time={"dilation": 100, "epoch": f"{EPOCH} ns"},
        handover={"slot": "100 s"},
        terminals=[{"name": "u", "count": 1, "lat": 47, "lon": 7, **link}],
        traffic=[{"from": ends[0], "to": ends[1], "rate": "3 Mbit/s", "size": "1250 B", "stop": "1390 ms"}],
    )
    plain = run_offline(skein, settings)
    used = satellites_of(plain)
    assert used[49] != used[50]
    settings["events"] = [event(1400 * MS, 2000 * MS, node=used[49], down=True)]
    alone, apart = (run_offline(skein, settings, "--hosts", hosts).summary["synthetic"] for hosts in (1, 4))
    assert alone["queue_full"] == plain.summary["synthetic"]["queue_full"] and alone["no_link"] > 50
    assert apart == alone


ROOMY_CELL = {"members": "a", "neighbours": 0, "up_rate": "1 Gbit/s", "down_rate": "1 Gbit/s"}


@pytest.mark.parametrize(
    "ends, after",
    [
        ("va", {}),
        ("va", {"cells": [ROOMY_CELL]}),
        ("av", {}),
        ("av", {"gateway": {"rate": "500 kbit/s", "queue": "1500 ms"}}),
    ],
    ids=["downlink", "cell", "antenna", "antenna-that-would-fill"],
)
def test_a_packet_in_a_satellites_own_queue_is_lost_as_that_goes_down(skein, ends, after):
    """The satellite passes a packet in 10 ms, so at most 100 have left its own queue by 1 s."""
    settings = world(satellite={"rate": "1 Mbit/s", "queue": "4 s"}, **after)
    satellite = satellites_of(run_offline(skein, settings))[0]
    settings["events"] = [event(1000 * MS, 1100 * MS, node=satellite, down=True)]
    result = send(skein, settings, stream(*ends, every=MS, until=400 * MS), hosts=2)
    assert {(row["fate"], row["detail"], row["node"], row["due_ns"]) for row in result.packets[100:]} == {
        ("no_link", "no_route", satellite, 1000 * MS)
    }


@pytest.mark.parametrize(
    "ends, queue, change",
    [
        ("av", "100 packets", {"rate": "200 kbit/s"}),
        ("va", "100 packets", {"rate": "200 kbit/s"}),
        ("av", "125 kB", {"rate": "8 Mbit/s"}),
        ("av", "2500 ms", {"rate": "10 kbit/s"}),  # The last would then wait over 60 s.
        ("av", "100 packets", {"down": True}),
    ],
)
def test_a_change_gives_an_endpoints_link_the_backlogs_that_an_event_does(skein, ends, queue, change):
    """The queue is full from about 450 ms on, and then refuses all packets of some epochs."""
    own = {"up_rate": "400 kbit/s", "down_rate": "400 kbit/s", "queue": queue}
    settings = world(own, record={"buckets": True})

    def backlogs(**what):
        result = send(skein, {**settings, **what}, stream(*ends, every=4 * MS, until=900 * MS))
        rows = [row for row in result.table("buckets") if row["bucket"] in ("uplink", "downlink")]
        return [row["backlog_ns"] for row in rows]

    planned = backlogs(events=[{"at": "1 s", "node": "a", **change}])
    assert backlogs(changes=[{"known": "1 s", "node": "a", **change}]) == pytest.approx(planned, abs=1000)
    assert max(planned) > 500 * MS


@pytest.mark.parametrize("bucket", ["gateway", "isl"])
def test_a_packet_in_a_routers_queue_is_lost_when_its_link_goes_down(skein, bucket):
    settings = world({"lat": 20}, **{bucket: {"rate": "10 Mbit/s", "queue": "1 s"}})
    hops = send(skein, settings, [(0, "v", "a", 100)]).table("hops")
    link = hops[1 if bucket == "gateway" else 2]
    settings["events"] = [event(1000 * MS, 1500 * MS, link=[link["from"], link["to"]], down=True)]
    lost = [row for row in send(skein, settings, flood("v", "a")).packets if row["fate"] == "no_link"]
    assert len(lost) > 900
    assert {(row["node"], row["due_ns"]) for row in lost} == {(link["from"], 1000 * MS)}


def test_the_epochs_of_hops_after_the_end_are_in_the_table_of_epochs(skein):
    settings = world({"up_rate": "10 Mbit/s", "queue": "1 s"}, duration="1 s")
    result = send(skein, settings, flood("a", "v"), hosts=2)
    named = {hop["epoch"] for hop in result.table("hops")}
    assert max(named) > 90
    for host in result.hosts:
        assert named <= {row["epoch"] for row in result.table("epochs") if row["host"] == host}
    assert result.summary["epochs"]["applied"] == 50


@pytest.mark.parametrize("hosts", [1, 3])
def test_a_last_hop_to_a_server_has_its_epoch_though_it_is_booked_long_before(skein, hosts):
    settings = world(duration="1 s", gateway={"rate": "10 kbit/s", "queue": "10 s"})
    result = send(skein, settings, [(number * MS, "a", "v", 1250) for number in range(5)], hosts)
    named = {hop["epoch"] for hop in result.table("hops")}
    assert max(named) >= 5000 * MS // EPOCH
    for host in result.hosts:
        assert named <= {row["epoch"] for row in result.table("epochs") if row["host"] == host}


def test_a_link_behind_a_satellites_backlog_drops_nothing_before_its_fade(skein):
    fade = {"at": "1500 ms", "node": "g", "rate": "100 kbit/s"}
    settings = world(duration="3 s", satellite={"rate": "1 Mbit/s", "queue": "2 s"}, events=[fade])
    result = send(skein, settings, [(sent, "a", "v", 1200) for sent in range(0, 2000 * MS, 3 * MS)])
    drops = [row for row in result.packets if row["bucket"] == "gateway_downlink"]
    assert min(row["sent_ns"] for row in drops) < 1000 * MS
    assert min(row["due_ns"] for row in drops) >= 1500 * MS
