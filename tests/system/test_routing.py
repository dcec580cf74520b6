"""[routing]: weights, next hops, splits and convergence, as real and synthetic packets meet them."""

import csv
import io
import json
import re
import runpy
from collections import Counter
from types import SimpleNamespace

import pytest
from support.offline import EPOCH, MS, Packet, send, stream
from support.program import BAD_INPUT, FINISHED, REPOSITORY, VALID
from support.scenario import scenario
from support.waiting import wait_until

hypatia = SimpleNamespace(**runpy.run_path(str(REPOSITORY / "bench/validation/hypatia.py")))

SHORT, LONG = 5, 11  # Hops from a to b, each way round.


class Ring:
    """Twelve still satellites. `b` and the gateway `g` are three east of `a`, and `far` is opposite."""

    def __init__(self, skein):
        self.skein = skein
        self.settings = scenario(
            duration="400 ms",
            time={"dilation": 0, "epoch": f"{EPOCH} ns"},
            shells=[{"name": "r", "altitude": "2000 km", "inclination": 0, "planes": 1, "per_plane": 12}],
            terminal={"min_elevation": 5},
            gateway={"min_elevation": 5, "antennas": 1},
            gateways=[{"name": "g", "lat": 0, "lon": 90}],
            endpoints=[
                {"name": name, "lat": 0, "lon": lon} for name, lon in [("a", 0), ("b", 90), ("far", 180)]
            ],
            record={"hops": True},
        )
        self.first = int(self.path("a", "b")[0]["path"].split(">")[1].split("/")[2])

    def __getitem__(self, steps_east):
        return f"r/0/{(self.first + steps_east) % 12}"

    def path(self, *words):
        output = self.skein("path", self.skein.write(self.settings), *words).stdout
        return list(csv.DictReader(io.StringIO(output)))

    def route(self, weights=(), next_hops=(), **keys):
        for key, heading, rows in [
            ("weights", "time_ms,from,to,weight", weights),
            ("next_hops", "time_ms,node,destination,next,share", next_hops),
        ]:
            if rows:
                lines = [heading, *(",".join(map(str, row)) for row in rows)]
                (self.skein.folder / f"{key}.csv").write_text("\r\n".join(lines), encoding="utf-8-sig")
                keys[key] = f"{key}.csv"
        self.settings["routing"] = keys

    def westwards(self, to):
        """Rows that take on whatever a's satellite sends west."""
        return [(0, self[-step], to, self[-step - 1], 1) for step in range(1, 9)]

    def load(self):
        self.settings["terminals"] = [{"name": "town", "count": 400, "lat": 0, "lon": 0, "radius": "1 km"}]
        self.settings["traffic"] = [{"from": "town", "to": "gateway", "rate": "8 Mbit/s", "size": "100 B"}]

    def add_pop(self):
        """With a server `v`, and fibres to `g` and to a further gateway `h`."""
        self.settings["gateways"].append({"name": "h", "lat": 0, "lon": 93})
        self.settings["pops"] = [{"name": "P", "lat": 0, "lon": 90}]
        self.settings["endpoints"].append({"name": "v", "pop": "P"})

    def send(self, packets, hosts=1):
        return send(self.skein, self.settings, packets, hosts=hosts)


@pytest.fixture
def ring(skein):
    return Ring(skein)


def second_satellites(result):
    return {hop["id"]: hop["to"] for hop in result.table("hops") if hop["hop"] == 2}


def test_a_weight_turns_one_direction_from_its_epoch(ring):
    ring.route(weights=[(90, ring[0], ring[1], 100_000), (300, ring[0], ring[1], "")])
    times = [80 * MS, 100 * MS, 280 * MS, 300 * MS]
    result = ring.send([Packet(sent, *ends) for sent in times for ends in ["ab", "ba"]])
    turns = second_satellites(result)
    assert [turns[row["id"]] for row in result.packets[::2]] == [ring[1], ring[-1], ring[-1], ring[1]]
    assert [row["hops"] for row in result.packets[:4]] == [SHORT, SHORT, LONG, SHORT]
    assert not result.table("handovers")


def test_rows_that_change_no_route_change_no_fate(skein):
    settings = scenario(
        duration="1 s",
        time={"dilation": 50, "epoch": "20 ms"},
        handover={"outage": "30 ms", "outage_every_slot": True, "policy": "spread"},
        isl={"rate": "1 Mbit/s", "queue": "100 ms"},
        terminals=[{"name": "users", "count": 300, "lat_range": [-50, 50]}],
        traffic=[{"from": "users", "to": "users", "rate": "80 Mbit/s", "size": "500 B"}],
    )
    (skein.folder / "w.csv").write_text(
        "time_ms,from,to,weight\n" + "".join(f"{time},s/0/0,s/0/1,\n" for time in range(0, 1000, 40))
    )
    plain, cut = (
        skein.run({**settings, **more}, "--offline", expect=VALID).summary["synthetic"]
        for more in [{}, {"routing": {"weights": "w.csv"}}]
    )
    assert plain == cut


@pytest.mark.parametrize("split", ["flow", "packet"])
def test_shares_split_real_and_synthetic_packets_alike_on_any_hosts(ring, split):
    ring.load()
    rows = []
    for to in ["b", "g"]:
        rows += [(0, ring[0], to, ring[1], 3), (0, ring[0], to, ring[-1], 1), *ring.westwards(to)]
    ring.route(next_hops=rows, split=split)
    packets = [Packet(number * MS // 3, "a", "b", 100, src_port=1 + number % 500) for number in range(1000)]
    result, shared = ring.send(packets), ring.send(packets, hosts=3)
    assert result.summary["synthetic"]["digest"] == shared.summary["synthetic"]["digest"]
    assert [row["due_ns"] for row in result.packets] == [row["due_ns"] for row in shared.packets]

    assert Counter(row["hops"] for row in result.packets) == pytest.approx({SHORT: 750, LONG: 250}, abs=60)
    ways = {(row["src_port"], row["hops"]) for row in result.packets}
    assert len(ways) == 500 if split == "flow" else len(ways) > 650
    passed = {row["node"]: row["packets"] for row in result.table("nodes")}
    assert passed[ring[0]] > 4500 and passed[ring[-4]] / passed[ring[0]] == pytest.approx(0.25, abs=0.06)

    far = next(row["id"] for row in result.packets if row["hops"] == LONG)
    told = ring.skein("explain", result.folder, far).stdout
    assert re.search(
        rf"{ring[0]} > {ring[-1]}: \S*next_hops.csv:3 \(for b\) sends 25% of {split}s there", told
    )


def test_loops_and_dead_next_hops_drop_with_their_reasons(ring):
    ring.load()
    ring.settings["duration"] = "4 s"
    ring.settings["traffic"][0]["rate"] = "80 kbit/s"
    ring.settings["events"] = [{"at": "3.9 s", "link": [ring[0], ring[-1]], "down": True}]
    ring.route(next_hops=[(0, ring[0], to, ring[-1], 1) for to in ["b", "g"]])
    result = ring.send(
        [Packet(0, "a", "b"), Packet(0, "a", "far", ttl=2), Packet(3900 * MS, "a", "b")], hosts=2
    )
    assert [(row["detail"], row["hops"]) for row in result.packets] == [
        ("loop", 64),
        ("ttl", 2),
        ("dead_next_hop", 1),
    ]
    synthetic = result.summary["synthetic"]
    assert synthetic["loop"] > 10 and synthetic["dead_next_hop"] > 10
    assert synthetic["loop"] + synthetic["dead_next_hop"] <= synthetic["no_link"]
    looped, _, dead = (ring.skein("explain", result.folder, row["id"]).stdout for row in result.packets)
    assert "round a loop" in looped and f"{ring[-1]} > {ring[0]}: shortest distance" in looped
    assert f"next_hops.csv:2 (for b) sends every packet to {ring[-1]}, and there is no such link then" in dead
    ends = [
        (row["time_ns"], row["why"].split(":")[0])
        for row in ring.path("a", "b", "--format", "why")
        if not row["next"]
    ]
    assert ends == [("0", "loop"), ("3900000000", f"dead next hop at {ring[0]}")]


def test_equal_cost_uses_both_ways_to_the_far_side(ring):
    ring.route(metric="hops", equal_cost=True, split="packet")
    result = ring.send(stream("a", "far", MS, 400 * MS))
    assert Counter(second_satellites(result).values()) == pytest.approx({ring[1]: 200, ring[-1]: 200}, abs=35)
    assert {(row["fate"], row["hops"]) for row in result.packets} == {("delivered", 8)}
    assert (
        ring.path("a", "far", "--format", "why")[1]["why"]
        == "fewest hops; packets are split among 2 equal ways"
    )


@pytest.mark.parametrize("table, key", [("events", "at"), ("changes", "known")])
def test_a_failure_is_a_black_hole_until_routes_converge(ring, table, key):
    ring.settings[table] = [{key: "20 ms", "at": "100 ms", "node": ring[1], "down": True}]
    ring.route(convergence="160 ms")
    result = ring.send(stream("a", "b", MS, 400 * MS), hosts=2)
    lost = [row for row in result.packets if row["detail"] == "dead_next_hop" and row["node"] == ring[0]]
    assert [row["due_ns"] // MS for row in lost] == list(range(100, 260))
    assert {row["hops"] for row in result.packets[260:]} == {LONG}
    assert "routes converge only at 0.26 s" in ring.skein("explain", result.folder, lost[0]["id"]).stdout


@pytest.mark.parametrize("table, key", [("events", "at"), ("changes", "known")])
def test_a_cut_fibre_is_a_black_hole_both_ways_until_routes_converge(ring, table, key):
    ring.add_pop()
    ring.settings[table] = [{key: "20 ms", "at": "100 ms", "link": ["g", "v"], "down": True}]
    ring.route(convergence="160 ms")
    result = ring.send(stream("a", "v", MS, 400 * MS) + stream("v", "a", MS, 400 * MS), hosts=2)
    lost = [row for row in result.packets if row["detail"] == "dead_next_hop"]
    assert [row["sent_ns"] // MS for row in lost if row["from"] == "v"] == list(range(100, 260))
    assert [row["due_ns"] // MS for row in lost if row["from"] == "a"] == list(range(100, 260))
    assert "g: its link to v has failed" in ring.skein("explain", result.folder, lost[0]["id"]).stdout
    for ends in ["av", "va"]:
        paths = [row["path"] for row in ring.path(*ends)]
        assert ">g>" in paths[4] and ">h>" in paths[13]
        assert all("routes have yet to converge" in path for path in paths[5:13])


def test_a_satellites_traffic_chooses_its_gateway_as_routes_do(ring):
    ring.settings["gateways"].append({"name": "h", "lat": 0, "lon": 180})
    ring.settings["traffic"] = [{"from": ring[2], "to": "gateway", "rate": "8 Mbit/s", "size": "100 B"}]

    def share_lost():
        synthetic = ring.skein.run(ring.settings, "--offline", expect=VALID).summary["synthetic"]
        return synthetic["no_link"] / synthetic["offered"]

    ring.route(weights=[(0, ring[3], "g", "inf")])
    assert share_lost() == 0
    ring.route(convergence="200 ms")
    ring.settings["events"] = [{"at": "100 ms", "node": "g", "down": True}]
    assert share_lost() == pytest.approx(0.53, abs=0.05)


def test_path_gives_the_reasons_of_a_way_to_a_fleet(ring):
    ring.settings["endpoints"].append({"name": "cache", "satellite": "r/*"})
    ring.settings["events"] = [{"at": "200 ms", "node": "a", "down": True}]
    member = ring.path("a", "cache")[0]["path"].split(">")[-1]
    assert [row["next"] for row in ring.path("a", "cache", "--format", "why")] == [ring[0], member, ""]
    ring.route(next_hops=[(0, ring[1], member, ring[0], 1)])
    assert [row["next"] for row in ring.path("a", "cache", "--format", "why")] == [ring[0], member, ""]


@pytest.mark.parametrize("split", ["flow", "packet"])
@pytest.mark.parametrize("fork", ["tie", "shares"])
def test_load_along_a_path_fills_it_where_routes_split(ring, fork, split):
    ring.settings["isl"] = {"rate": "10 Mbit/s", "queue": "20 ms"}
    ring.settings["traffic"] = [{"along": ["a", "far"], "busy": "125 %", "size": "100 B"}]
    if fork == "tie":
        ring.route(metric="hops", equal_cost=True, split=split)
    else:
        ring.route(next_hops=[(0, ring[0], "far", ring[1], 2), (0, ring[0], "far", ring[-1], 3)], split=split)
    packets = [Packet(port * MS, "a", "far", 100, src_port=port) for port in range(200, 300)]
    result, shared = ring.send(packets), ring.send(packets, hosts=3)
    assert result.summary["synthetic"]["digest"] == shared.summary["synthetic"]["digest"]
    met = sum(row["fate"] == "queue_full" or row["wait_ns"] > 15 * MS for row in result.packets)
    # Only the fuller of two unequal ways is that busy.
    assert 45 < met < 75 if (fork, split) == ("shares", "packet") else met == 100


@pytest.mark.parametrize("ends", ["av", "va"])
def test_load_along_a_path_leaves_a_cut_fibre_with_its_pair(ring, ends):
    ring.settings["gateway"] |= {"rate": "10 Mbit/s", "queue": "20 ms"}
    ring.add_pop()
    ring.settings["events"] = [{"at": "100 ms", "link": ["g", "v"], "down": True}]
    ring.settings["traffic"] = [{"along": list(ends), "busy": "150 %", "size": "100 B"}]
    result = ring.send(stream(*ends, MS, 340 * MS, start=240 * MS, bytes=100))
    assert all(row["fate"] == "queue_full" or row["wait_ns"] > 15 * MS for row in result.packets)


@pytest.mark.parametrize("place", [{"gateway": "g"}, {"pop": "P"}])
@pytest.mark.parametrize("discipline", ["tail_drop", "head_drop"])
def test_load_along_a_path_follows_the_next_hops_for_its_server(ring, place, discipline):
    ring.add_pop()
    ring.settings["endpoints"][-1] = {"name": "v", **place}
    ring.settings["isl"] = {"rate": "10 Mbit/s", "queue": "20 ms"}
    ring.settings["gateway"] |= {"rate": "10 Mbit/s", "discipline": discipline}
    ring.settings["traffic"] = [{"along": ["a", "v"], "busy": "150 %", "size": "100 B"}]
    ring.route(next_hops=[(0, ring[0], "v", ring[-1], 1), *ring.westwards("v")])
    result, shared = (ring.send([Packet(300 * MS, "a", "v")], hosts) for hosts in (1, 3))
    synthetic = result.summary["synthetic"]
    assert synthetic == shared.summary["synthetic"]
    assert synthetic["no_link"] == 0 and synthetic["delivered"] > 5000
    passed = {row["node"]: row["packets"] for row in result.table("nodes")}
    assert passed[ring[-4]] > 5000 and not passed.get(ring[1])


def test_load_along_a_path_takes_the_fibre_that_next_hops_lead_to_and_check_knows(ring):
    ring.add_pop()
    ring.settings["gateways"][1]["lon"] = 120
    ring.settings["pops"][0]["radius"] = "4000 km"
    ring.settings["traffic"] = [{"along": ["a", "v"], "busy": "1 %", "size": "100 B", "ground_delay": "1 ms"}]
    ring.settings["isl"] = {"rate": "100 Mbit/s"}
    ring.route(next_hops=[(0, ring[3], "v", ring[4], 1), (0, ring[4], "v", "h", 1), (0, "h", "v", "v", 1)])
    result = ring.send([Packet(0, "a", "v", 100)])
    last_hops = sum(hop["delay_ns"] for hop in result.table("hops")[1:])
    foreseen = ring.skein("check", ring.skein.write(ring.settings), "--json").json()["traffic"]
    assert foreseen["no_link"] == 0
    for delays in (result.summary["synthetic"], foreseen):
        assert delays["mean_delay_ns"] == pytest.approx(last_hops + 2 * MS, abs=0.3 * MS)


def test_load_along_a_path_is_lost_with_its_last_satellites_queue(ring):
    ring.settings["satellite"] = {"rate": "1 Mbit/s", "queue": "1 s"}
    ring.settings["endpoints"].append({"name": "v", "gateway": "g"})
    ring.settings["events"] = [{"at": "200 ms", "node": ring[3], "down": True}]
    ring.settings["traffic"] = [{"along": ["v", "b"], "busy": "300 %", "size": "125 B", "stop": "180 ms"}]
    assert (
        150
        < ring.skein.run(ring.settings, "--offline", expect=VALID).summary["synthetic"]["delivered"]
        <= 200
    )


def test_explain_takes_no_stranger_for_a_fleets_member_or_an_endpoints_link(ring):
    ring.settings["endpoints"][0]["links"] = [{"name": "dish"}]
    ring.settings["endpoints"] += [
        {"name": "cache", "satellite": "r/*"},
        {"name": "cache-origin", "gateway": "g"},
        {"name": "a-office", "gateway": "g"},
    ]
    result = ring.send([Packet(0, "a", "cache"), Packet(0, "a-office", "cache-origin")])
    for option in [("--to", "cache"), ("--from", "a")]:
        told = ring.skein("explain", result.folder, *option).stdout
        assert "a.dish > cache-r-0-" in told and "cache-origin" not in told


@pytest.mark.parametrize("place", [{"gateway": "g"}, {"pop": "P"}])
def test_an_events_delay_at_a_server_adds_to_its_peers_trace_and_reorders_nothing(ring, place):
    (ring.skein.folder / "trace.csv").write_text("time_s,delay_ms\n0,60\n")
    ring.add_pop()
    ring.settings["endpoints"][1]["trace"] = "trace.csv"
    ring.settings["endpoints"][-1] = {"name": "v", **place}
    ring.settings["events"] = [{"at": "100 ms", "until": "200 ms", "node": "v", "delay": "30 ms"}]
    for ends in ["bv", "vb"]:
        one, three = (ring.send(stream(*ends, MS, 300 * MS, bytes=100), hosts).packets for hosts in (1, 3))
        due = [row["due_ns"] for row in one]
        assert due == sorted(due) == [row["due_ns"] for row in three]
        assert [due[sent] // MS - sent for sent in (50, 150, 250)] == [60, 90, 60]
        assert int(ring.path(*ends)[7]["delay_ns"]) == 90 * MS


@pytest.mark.parametrize("is_antenna", [False, True])
def test_no_packet_overtakes_another_on_a_link_that_was_down_as_its_delay_ended(ring, is_antenna):
    ring.settings["endpoints"].append({"name": "v", "gateway": "g"})
    ends = [ring[3], "g" if is_antenna else ring[2]]
    ring.route(
        next_hops=[(0, ring[step], "v", ring[step + 1], 1) for step in range(3)] + [(0, ring[3], "v", "g", 1)]
    )
    ring.settings["events"] = [
        {"at": "0 s", "until": "200 ms", "link": ends, "delay": "150 ms"},
        {"at": "180 ms", "until": "220 ms", "down": True} | ({"node": "g"} if is_antenna else {"link": ends}),
    ]
    for hosts in (1, 3):
        rows = ring.send(stream("a", "v", MS, 300 * MS, bytes=100), hosts).packets
        due = [row["due_ns"] for row in rows if row["fate"] == "delivered"]
        assert len(due) > 200 and due == sorted(due)


@pytest.mark.parametrize("equal_cost", [False, True])
@pytest.mark.parametrize("way", [1, -1])
def test_the_balancer_sees_the_load_where_ties_put_it(ring, way, equal_cost):
    ring.settings |= {"duration": "800 ms", "isl": {"rate": "10 Mbit/s"}, "record": {}}
    ring.settings["endpoints"] = [{"name": f"e{at}", "satellite": f"r/0/{at}"} for at in range(12)]
    ring.route(metric="hops", equal_cost=equal_cost, split="packet", balance=True, period="100 ms")
    pairs = [("e11", "e5"), (f"e{(11 + way) % 12}", f"e{(11 + 2 * way) % 12}")]
    result = ring.send([packet for ends in pairs for packet in stream(*ends, 1_250_000, 800 * MS)])
    assert {row["fate"] for row in result.packets if row["sent_ns"] > 500 * MS} == {"delivered"}


@pytest.mark.parametrize("seed", range(4))
def test_the_balancer_parts_large_flows_that_drew_one_way(ring, seed):
    ring.settings |= {"duration": "800 ms", "isl": {"rate": "10 Mbit/s"}, "record": {}, "seed": seed}
    ring.settings["endpoints"] = [{"name": f"e{at}", "satellite": f"r/0/{at}"} for at in range(12)]
    ring.route(metric="hops", equal_cost=True, balance=True, period="100 ms")
    pairs = [("e0", "e6"), ("e1", "e7")]
    result = ring.send([packet for ends in pairs for packet in stream(*ends, 1_400_000, 800 * MS)], hosts=2)
    assert {row["fate"] for row in result.packets if row["sent_ns"] > 500 * MS} == {"delivered"}


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("flows", [2, 4])
def test_the_balancer_parts_a_few_large_flows_for_one_destination(ring, flows, seed):
    """Together they are 16 Mbit/s, and each way round has room for half of them."""
    ring.settings |= {"duration": "800 ms", "isl": {"rate": "10 Mbit/s"}, "record": {}, "seed": seed}
    senders = [f"e{number}" for number in range(flows)]
    ring.settings["endpoints"] = [{"name": name, "satellite": "r/0/0"} for name in senders]
    ring.settings["endpoints"].append({"name": "b", "satellite": "r/0/4"})
    ring.route(balance=True, period="100 ms")
    packets = [packet for name in senders for packet in stream(name, "b", 625_000 * flows, 800 * MS)]
    result = ring.send(packets, hosts=2)
    assert {row["fate"] for row in result.packets if row["sent_ns"] > 500 * MS} == {"delivered"}


@pytest.mark.parametrize("seed", range(3))
def test_the_balancer_parts_large_flows_on_links_that_events_have_slowed(ring, seed):
    slowed = [
        {"at": "0 s", "link": [f"r/0/{n}", f"r/0/{(n + 1) % 12}"], "rate": "10 Mbit/s"} for n in range(12)
    ]
    ring.settings |= {
        "duration": "800 ms",
        "isl": {"rate": "20 Gbit/s"},
        "record": {},
        "seed": seed,
        "events": slowed,
    }
    senders = [f"e{number}" for number in range(4)]
    ring.settings["endpoints"] = [{"name": name, "satellite": "r/0/0"} for name in senders]
    ring.settings["endpoints"].append({"name": "b", "satellite": "r/0/4"})
    ring.route(balance=True, period="100 ms")
    result = ring.send([packet for name in senders for packet in stream(name, "b", 2_500_000, 800 * MS)])
    assert {row["fate"] for row in result.packets if row["sent_ns"] > 500 * MS} == {"delivered"}


@pytest.mark.parametrize(
    "seed, to, flows",
    [
        (5, "r/9/11", {"r/5/3": [8], "r/1/1": [8], "r/3/4": [8]}),
        (47, "r/0/3", {"r/2/3": [2, 5, 8], "r/1/3": [3]}),
        (77, "r/1/1", {"r/0/1": [3, 3, 8], "r/2/1": [3]}),
        (110, "r/2/1", {"r/1/3": [3], "r/2/2": [8], "r/2/4": [2]}),
    ],
)
def test_the_balancer_gives_each_large_flow_a_way_with_room_for_it(skein, seed, to, flows):
    """`flows` are in Mbit/s, by the satellite that they start from."""
    senders = [(satellite, mbps) for satellite, rates in flows.items() for mbps in rates]
    settings = scenario(
        seed=seed,
        duration="1 s",
        time={"dilation": 0},
        shells=[{"name": "r", "altitude": "2000 km", "inclination": 53, "planes": 12, "per_plane": 12}],
        isl={"rate": "10 Mbit/s"},
        routing={"balance": True, "period": "100 ms"},
        gateways=[],
        endpoints=[{"name": f"e{n}", "satellite": at} for n, (at, _) in enumerate([(to, 0), *senders])],
    )
    streams = [stream(f"e{n}", "e0", 10 * MS // mbps, 1000 * MS) for n, (_, mbps) in enumerate(senders, 1)]
    result = send(skein, settings, [packet for one in streams for packet in one], hosts=2)
    assert {row["fate"] for row in result.packets if row["sent_ns"] > 700 * MS} == {"delivered"}
    assert skein("replay", result.folder, "--json").json()["identical"]


@pytest.mark.parametrize("seed", range(3))
def test_the_balancer_overloads_no_link_with_the_few_flows_of_load_along_a_path(skein, seed):
    settings = scenario(
        seed=seed,
        duration="2 s",
        time={"dilation": 0},
        shells=[{"name": "r", "altitude": "2000 km", "inclination": 53, "planes": 12, "per_plane": 12}],
        isl={"rate": "10 Mbit/s", "queue": "50 ms"},
        gateway={"rate": "100 Mbit/s"},
        gateways=[{"name": "g", "lat": -30, "lon": -23}],
        endpoints=[{"name": "e", "lat": -23, "lon": -31}, {"name": "v", "gateway": "g"}],
        traffic=[{"along": ["e", "v"], "busy": "95 %"}],
        routing={"balance": True},
    )
    counts = skein.run(settings, "--offline").summary["synthetic"]
    assert counts["queue_full"] < counts["offered"] / 200


def test_the_balancer_leaves_room_on_every_way_for_flows_that_follow_others(ring):
    """40 flows at a time make 16 Mbit/s, and each lasts for three periods. One more is slow and lasts."""
    ring.settings |= {"duration": "2 s", "isl": {"rate": "10 Mbit/s"}, "record": {}}
    ring.settings["endpoints"] = [{"name": "e", "satellite": "r/0/0"}, {"name": "b", "satellite": "r/0/4"}]
    ring.route(balance=True, period="100 ms")
    packets = stream("e", "b", 100 * MS, 2000 * MS, bytes=100)
    for flow in range(40):
        for number, start in enumerate(range(-flow * 7_400_000, 2000 * MS, 300 * MS)):
            first, end = start if start > 0 else flow * 625_000, min(start + 300 * MS, 2000 * MS)
            packets += stream("e", "b", 25 * MS, end, first, src_port=1000 + 40 * number + flow)
    late = [row["fate"] for row in ring.send(packets).packets if row["sent_ns"] > 800 * MS]
    assert late.count("delivered") > 0.95 * len(late)


@pytest.mark.parametrize("split", ["flow", "packet"])
@pytest.mark.parametrize("busy", [60, 120])
def test_ties_do_not_thin_load_along_a_balanced_path(ring, split, busy):
    ring.settings |= {"duration": "1 s", "isl": {"rate": "10 Mbit/s"}, "record": {"loads": True}}
    ring.settings["traffic"] = [{"along": ["a", "far"], "busy": f"{busy} %", "size": "100 B", "flows": 200}]
    ring.route(metric="hops", equal_cost=True, split=split, balance=True, period="200 ms")
    loads = ring.skein.run(ring.settings, "--offline", expect=VALID).table("loads")

    def fullest(ms):
        links = [row for row in loads if row["time_ns"] == ms * MS and row["from"] != row["to"] and row["to"]]
        return max(row["packets"] + row["drops"] for row in links) / 25

    assert fullest(0) == pytest.approx(busy, rel=0.1)
    assert fullest(800) == pytest.approx(busy if split == "packet" else 60, rel=0.2)


def test_ping_feels_a_detour_and_a_live_failure_on_three_hosts_and_the_run_replays(skein, ring):
    ring.route(weights=[(0, ring[0], ring[1], 100_000)], convergence="200 ms")
    log = skein.folder / "pings"
    ring.settings |= {
        "duration": "150 s",
        "apps": [{"on": "a", "command": f"exec ping -n -i 0.02 b > {log}"}],
    }
    run = skein.start_run(ring.settings, "--hosts", 3)

    def answers():
        return log.read_text().count("bytes from") if log.exists() else 0

    wait_until(answers, "an answer")
    skein("event", f"node={ring[-4]}", "down=true")
    before = answers()
    wait_until(lambda: answers() > before + 80, "more answers")
    skein("stop")
    result = run.result()
    out = [row for row in result.packets if row["from"] == "a" and row["fate"] == "delivered"]
    assert (out[0]["hops"], out[-1]["hops"]) == (LONG, SHORT)
    assert float(re.search(r"time=([\d.]+)", log.read_text())[1]) > 12 * 14
    assert "answer is the model" in skein("replay", result.folder, expect=FINISHED).stdout


@pytest.mark.parametrize(
    "keys, problem",
    [
        (
            {"weights": [(0, "r/0/0", "r/0/1", 1), (0, "r/0/0", "r/0/2", 1)]},
            "weights.csv:3: r/0/0 and r/0/2 never",
        ),
        ({"next_hops": [(0, "r/0/0", "bb", "r/0/1", 1)]}, "next_hops.csv:2: no endpoint"),
        ({"convergence": "30 ms"}, "routing.convergence: routes change only with an epoch"),
    ],
)
def test_bad_routing_is_refused_before_the_start(skein, ring, keys, problem):
    ring.route(**keys)
    assert problem in skein("run", skein.write(ring.settings), expect=BAD_INPUT).stderr


def test_hypatias_forwarding_state_gives_its_published_paths(skein, tmp_path):
    numbers = {str(number): str(34 * 34 + at) for at, (number, _, _) in enumerate(hypatia.STATIONS.values())}
    names = {str(34 * 34 + at): name for at, name in enumerate(hypatia.STATIONS)}
    (state := tmp_path / "dynamic_state").mkdir()
    (state / "gsl_if_bandwidth_0.txt").write_text("0,4,1.0\n")
    for step in range(2000):
        (state / f"fstate_{step * 100 * MS}.txt").touch()
    published, hops = {}, {}
    for line in (hypatia.EXPECTED / "networkx_path_1173_to_1229.txt").read_text().split():
        time, path = line.split(",")
        nodes = [numbers.get(node, node) for node in path.split("-") if node.isdigit()]
        hops = dict.fromkeys(hops, -1) | dict(zip(nodes, nodes[1:]))
        (state / f"fstate_{time}.txt").write_text("".join(f"{node},1158,{hops[node]},0,0\n" for node in hops))
        published[time] = ">".join(
            names.get(node) or "kuiper/{}/{}".format(*divmod(int(node), 34)) for node in nodes
        )

    command = ["path", hypatia.write_scenario(tmp_path), "manila", "saint-petersburg"]
    for setting in ["routing.next_hops=dynamic_state", "gateway.antennas=1", "handover.slot=15 s"]:
        command += ["--set", setting]
    rows, expected = list(csv.DictReader(io.StringIO(skein(*command).stdout))), None
    assert len(rows) == 2000 and len(published) > 5
    for row in rows:
        expected = published.get(row["time_ns"], expected)
        assert row["path"] == expected or (not expected and "drops every packet" in row["path"])

    (state / "fstate_700000000.txt").write_text("1156,1157,0,0,0\n")
    assert "set gateway.antennas = " in skein(*command, expect=BAD_INPUT).stderr
    (state / "fstate_700000000.txt").write_text("0,1158,1,0,0\n0,1159,1,0,0\n")
    assert (
        "dynamic_state/fstate_700000000.txt:2: there is no node 1159"
        in skein(*command, expect=BAD_INPUT).stderr
    )


def test_hypatias_numbers_follow_the_element_files_order(skein, tmp_path):
    file = hypatia.write_scenario(tmp_path)
    file.write_text(file.read_text().replace(", planes = 34, per_plane = 34", ""))
    heading, *objects = (tmp_path / "kuiper.csv").read_text().splitlines()
    (tmp_path / "kuiper.csv").write_text("\n".join([heading, *reversed(objects), ""]))
    (tmp_path / "fstate_0.txt").write_text(f"1156,1157,{1155 - 184},0,0\n{1155 - 184},1157,-1,-1,-1\n")
    told = skein(
        "path", file, "manila", "dalian", "--step", "200 s", "--set", "routing.next_hops=fstate_0.txt"
    )
    assert re.search(r"no route at kuiper/185: \S*fstate_0.txt:2", told.stdout)


def test_explain_tells_of_a_controllers_rows_and_links(skein, ring):
    answer = {
        "next_hops": [{"node": ring[-1], "destination": "b", "next": ring[-2]}],
        "links": [{"a": ring[0], "b": ring[1], "up": False}],
    }
    ring.route(controller=f"while read -r view; do echo '{json.dumps(answer)}'; done", period="100 ms")
    result = ring.send([Packet(0, "a", "b"), Packet(210 * MS, "a", "b")])
    assert [row["hops"] for row in result.packets] == [SHORT, LONG]
    for source in [result.folder, "last"]:
        early, late = (skein("explain", source, row["id"]).stdout for row in result.packets)
        assert f"{ring[0]} > {ring[1]}: shortest distance" in early
        assert f"{ring[-1]} > {ring[-2]}: the controller (for b) sends every packet there" in late


def test_check_forecasts_load_by_the_shares(skein, ring):
    ring.load()
    ring.settings["isl"] = {"rate": "6 Mbit/s"}
    whole = skein("check", skein.write(ring.settings)).output
    ring.route(next_hops=[(0, ring[0], "g", ring[side], 1) for side in [1, -1]] + ring.westwards("g"))
    split = skein("check", skein.write(ring.settings)).output
    assert "25% lost to full queues" in whole and " 0% lost to full queues" in split
    assert "warning" not in split
