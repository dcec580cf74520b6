"""Each cause of a change, against each kind of link with a full queue. No clock is read.

A seed draws the queue's length and discipline, the outages, `in_flight` and the hosts. Every link carries a
packet in each SPACING, and is offered twice that.
"""

import itertools
import json
import random
import sys

import pytest
from support.offline import MS, event, satellites_of, send, stream, world
from support.scenario import scenario

RATE, SPACING = "2 Mbit/s", 5 * MS
DURATION = 4000 * MS
DISCIPLINES = ["tail_drop", "tail_drop", "head_drop", "codel", "fq_codel", "dualpi2", "priority"]
OUTAGES = [{}, {"outage": "50 ms"}, {"outage": "80 ms", "during_outage": "hold"}]
OUTAGES += [{"outage": "60 ms", "overlap": "20 ms"}, {"outage": "50 ms", "during_outage": "50 %"}]
SEEDS = range(6)


def still_ring(**settings):
    """40 satellites. `s/0/0` is over 0 E, where `s/0/1` is the next best, and `s/0/5` is over `g`."""
    shell = {"name": "s", "altitude": "2000 km", "inclination": 0, "planes": 1, "per_plane": 40}
    sky = {
        "duration": f"{DURATION} ns",
        "time": {"dilation": 0, "epoch": "100 ms"},
        "shells": [shell],
        "gateways": [{"name": "g", "lat": 0, "lon": 46}],
        "gateway": {"antennas": 1},
        "endpoints": [{"name": "a", "lat": 0, "lon": 1}, {"name": "v", "gateway": "g"}],
        "record": {"hops": True},
    }
    return scenario(**{**sky, **settings})


def controller(skein, answers, lag_ms):
    """The `routing` table for a program that gives each answer so that it holds from its key, in ms."""
    path = skein.folder / f"{skein.new_name('orders')}.py"
    path.write_text(
        f"import json, sys\nANSWERS = {({ms * MS: json.dumps(one) for ms, one in answers.items()})}\n"
        "for line in sys.stdin: print(ANSWERS.get(json.loads(line)['holds_from_ns'], '{}'), flush=True)\n"
    )
    return {"controller": f"{sys.executable} {path}", "period": "100 ms", "lag": f"{lag_ms} ms"}


def lost_host(satellite, start_ms=2000, end_ms=2100):
    times = {"known": f"{start_ms} ms", "until": f"{end_ms} ms"}
    return {**times, "by": "the loss of h9", "satellites": [satellite]}


def as_planned(settings, result):
    """With the result's changes as events, at the times from which they held."""
    events = []
    for change in result.scenario["changes"]:
        events.append({key: value for key, value in change.items() if key not in ("known", "by", "settled")})
        events[-1].setdefault("at", change["known"])
    return {**settings, "changes": [], "events": events}


def fates(result):
    return [(row["fate"], row["detail"], row["node"], row["due_ns"]) for row in result.packets]


def assert_one_serial_link(result, is_its):
    """Of the hops for whose two ends `is_its` holds. One flow's packets keep their order in any queue."""
    hops = [hop for hop in result.table("hops") if is_its(hop["from"], hop["to"])]
    left = sorted(hop["left_ns"] for hop in hops)
    assert len(left) > 200
    # A packet that would overtake another is recorded as leaving later.
    assert all(later - earlier >= 9 * SPACING for earlier, later in zip(left, left[10:]))
    for ends in {(hop["from"], hop["to"]) for hop in hops}:
        own = sorted((hop["arrived_ns"], hop["left_ns"]) for hop in hops if (hop["from"], hop["to"]) == ends)
        assert all(earlier[1] < later[1] for earlier, later in itertools.pairwise(own))


class Case:
    def __init__(self, skein, *seed):
        self.skein, self.draw = skein, random.Random(str(seed))
        # The first seeds have the longest queue, and each way of losing it.
        self.queue_ms = [1500, 1500, 700, 300, 30][seed[0] % 5]
        self.discipline = self.draw.choice(DISCIPLINES)
        outage = self.draw.choice(OUTAGES) if seed[0] else OUTAGES[1]
        self.handover = {**outage, "in_flight": ["forward", "drop", "forward"][seed[0] % 3]}
        self.lag_ms = self.draw.choice([100, 300, 1000])
        self.hosts = self.draw.choice([2, 3, 5])
        self.bucket = {"rate": RATE, "queue": f"{self.queue_ms} ms", "discipline": self.discipline}

    def flood(self, settings, sender="a", to="v", hosts=1):
        packets = stream(sender, to, every=SPACING // 2, until=DURATION)
        return send(self.skein, {"handover": self.handover, **settings}, packets, hosts)

    def check_failure_of(self, satellite, settings, is_its, *pair):
        """By a live change, and by the loss of its host."""
        change = {"known": "1000 ms", "until": "1100 ms", "node": satellite, "down": True}
        live = self.flood({**settings, "changes": [change]}, *pair, hosts=self.hosts)
        assert_one_serial_link(live, is_its)
        assert fates(live) == fates(self.flood(as_planned(settings, live), *pair))
        lost = {**settings, "changes": [lost_host(satellite)]}
        result = self.flood(lost, *pair, hosts=self.hosts)
        assert_one_serial_link(result, is_its)
        assert fates(result) == fates(self.flood(lost, *pair))
        planned = {**settings, "events": [event(2000 * MS, 2100 * MS, node=satellite, down=True)]}
        assert fates(result) == fates(self.flood(planned, *pair))


def laser_link(case, rows):
    path = case.skein.folder / f"{case.skein.new_name('links')}.csv"
    path.write_text("a,b,at_s,until_s\n" + "".join(f"s/0/0,s/0/2,{row}\n" for row in rows))
    endpoints = [{"name": "a", "satellite": "s/0/0"}, {"name": "v", "satellite": "s/0/2"}]
    return still_ring(endpoints=endpoints, isl={**case.bucket, "grid": False, "links": str(path)})


def is_laser_link(*ends):
    return ends == ("s/0/0", "s/0/2")


@pytest.mark.parametrize("seed", range(12))
def test_a_link_between_satellites_has_a_gap_by_a_table_or_a_controller(skein, seed):
    case = Case(skein, seed, "gap")
    back_ms = case.draw.choice([2100, 2100, 2500])
    planned = case.flood(laser_link(case, ["0,2", f"{back_ms / 1000},"]))
    assert_one_serial_link(planned, is_laser_link)
    cut = [row for row in planned.packets if row["fate"] == "no_link" and row["sent_ns"] < 1990 * MS]
    assert bool(cut) == (case.handover["in_flight"] == "drop")

    orders = {ms: {"links": [{"a": "s/0/0", "b": "s/0/2", "up": ms > 2000}]} for ms in (2000, back_ms)}
    settings = {**laser_link(case, ["0,"]), "routing": controller(skein, orders, case.lag_ms)}
    assert fates(case.flood(settings, hosts=case.hosts)) == fates(planned)


@pytest.mark.parametrize("seed", SEEDS)
def test_a_link_between_satellites_loses_an_end(skein, seed):
    case = Case(skein, seed, "end")
    case.check_failure_of(["s/0/0", "s/0/2"][seed % 2], laser_link(case, ["0,"]), is_laser_link)


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("pair", ["av", "va"])
def test_an_antenna_loses_its_satellite(skein, pair, seed):
    case = Case(skein, seed, "antenna", pair)
    settings = still_ring(gateway={**case.bucket, "antennas": 1})
    case.check_failure_of("s/0/5", settings, lambda *ends: "g" in ends and "v" not in ends, *pair)


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("pair, satellite", [("av", "s/0/0"), ("va", "s/0/5")])
def test_a_satellite_with_a_full_bucket_fails(skein, pair, satellite, seed):
    case = Case(skein, seed, "satellite", pair)
    settings = still_ring(satellite={**case.bucket, "burst": "0 B"})
    case.check_failure_of(satellite, settings, lambda sender, _: sender == satellite, *pair)


@pytest.mark.parametrize("hosts", [1, 3])
@pytest.mark.parametrize("rate", [RATE, "1 Gbit/s"])
def test_a_link_that_orders_may_cut_keeps_its_order_when_it_is_down_as_its_delay_ends(skein, rate, hosts):
    case = Case(skein, 1, "order")
    case.bucket.update(rate=rate, discipline="tail_drop")
    link = ["s/0/0", "s/0/2"]
    events = [
        event(0, 2100 * MS, link=link, delay="400 ms"),
        event(2000 * MS, 2100 * MS, link=link, down=True),
    ]
    settings = {**laser_link(case, ["0,"]), "events": events}
    result = case.flood({**settings, "routing": controller(skein, {}, 100)}, hosts=hosts)
    due = [row["due_ns"] for row in result.packets if row["fate"] == "delivered"]
    assert due == sorted(due)
    assert fates(result) == fates(case.flood(settings))


def slow_terminal(case):
    return {"up_rate": RATE, "down_rate": RATE, "queue": f"{case.queue_ms} ms"}


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("pair", ["av", "va"])
def test_an_endpoint_is_handed_over(skein, pair, seed):
    case = Case(skein, seed, "endpoint", pair)
    settings = still_ring()
    settings["endpoints"][0].update(slow_terminal(case), discipline=case.discipline)
    case.check_failure_of("s/0/0", settings, lambda *ends: "a" in ends, *pair)

    planned = case.flood({**settings, "events": [{"at": "2 s", "node": "a", "handover_to": "s/0/1"}]}, *pair)
    routing = controller(skein, {2000: {"terminals": [{"terminal": "a", "satellite": "s/0/1"}]}}, case.lag_ms)
    assert fates(case.flood({**settings, "routing": routing}, *pair, hosts=case.hosts)) == fates(planned)


class Crowd(Case):
    """One synthetic terminal, with a full link in one direction."""

    def __init__(self, skein, seed, direction, kind):
        super().__init__(skein, seed, direction, kind)
        ends = {"from": "x", "to": "gateway"} if direction == "up" else {"from": "gateway", "to": "x"}
        self.settings = still_ring(
            terminals=[{"name": "x", "count": 1, "lat": 0, "lon": 1, "radius": "1 km"}],
            terminal=slow_terminal(self),
            traffic=[{**ends, "rate": "4 Mbit/s", "size": "1250 B"}],
            handover=self.handover,
        )

    def run(self, hosts=1, **settings):
        result = self.skein.run({**self.settings, **settings}, "--offline", "--hosts", hosts)
        assert (
            500 < result.summary["synthetic"]["delivered"] <= (DURATION + self.queue_ms * MS) // SPACING + 2
        )
        return result

    def counts(self, hosts=1, **settings):
        return counts_of(self.run(hosts, **settings))


def counts_of(result):
    return {key: result.summary["synthetic"][key] for key in ("delivered", "queue_full", "no_link", "digest")}


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("direction", ["up", "down"])
def test_a_controller_hands_a_synthetic_terminal_over(skein, direction, seed):
    """No queue can tell an order that is known 1.9 s ahead from a planned one."""
    case = Crowd(skein, seed, direction, "order")

    def ordered(first_ms, lag_ms, hosts=1):
        moves = {first_ms: "s/0/1", first_ms + 200: "s/0/0", first_ms + 1000: "s/0/39"}
        orders = {ms: {"terminals": [{"terminal": "x/0", "satellite": to}]} for ms, to in moves.items()}
        return case.run(hosts, routing=controller(skein, orders, lag_ms))

    planned = counts_of(ordered(2000, 2000))
    assert counts_of(ordered(2000, 500, case.hosts)) == planned
    prompt = ordered(2000, 100, case.hosts)
    put_off = (counts_of(ordered(ms, 2000)) for ms in range(2400, 2000, -100))
    assert counts_of(prompt) == planned or counts_of(prompt) in put_off
    assert skein("replay", prompt.folder, "--json").json()["identical"]


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("direction", ["up", "down"])
def test_a_synthetic_terminal_loses_its_satellite(skein, direction, seed):
    case = Crowd(skein, seed, direction, "failure")
    live = case.run(case.hosts, changes=[{"known": "1 s", "until": "1100 ms", "node": "s/0/0", "down": True}])
    assert counts_of(live) == case.counts(**as_planned(case.settings, live))
    lost = [
        lost_host("s/0/0"),
        lost_host("s/0/0", 2300, 3000),
        {"known": "2500 ms", "group": "x", "rate": "90 %"},
    ]
    for changes in (lost[:1], lost):
        assert case.counts(case.hosts, changes=changes) == case.counts(changes=changes)


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("direction", ["up", "down"])
def test_a_rerun_loses_a_synthetic_terminals_queue_with_its_satellites_host(skein, direction, seed):
    case = Crowd(skein, seed, direction, "loss")
    planned = case.counts(events=[{"at": "2 s", "until": "3 s", "node": "s/0/0", "down": True}])
    assert case.counts(case.hosts, changes=[lost_host("s/0/0", 2000, 3000)]) == planned


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("direction", ["up", "down"])
def test_a_live_rate_moves_a_synthetic_terminal_under_capacity(skein, direction, seed):
    case = Crowd(skein, seed, direction, "capacity")
    case.settings.update(
        time={"dilation": 1, "epoch": "100 ms"},
        handover={**case.handover, "policy": "capacity", "slot": "2 s"},
        gateways=[{"name": "g", "lat": 0, "lon": 2}],
        gateway={"antennas": 8},
    )
    first_choices = [f"s/0/{number}" for number in range(36, 40)]
    subjects = [{"node": name} if seed % 2 else {"link": [name, "g"]} for name in first_choices]
    change = {"known": case.draw.choice(["1400 ms", "1500 ms", "1800 ms"]), "rate": "3 Mbit/s"}
    live = case.run(case.hosts, changes=[{**change, **subject} for subject in subjects])
    assert counts_of(live) == case.counts(**as_planned(case.settings, live))
    assert live.summary["handovers"]["total"] == 1 or change["known"] == "1800 ms"


def test_a_live_rate_of_a_satellite_turns_a_queued_antenna_under_capacity(skein):
    settings = scenario(
        seed=2,
        duration="6 s",
        time={"epoch": "100 ms"},
        handover={"policy": "capacity", "slot": "3 s"},
        shells=[{"name": "s", "altitude": "2000 km", "inclination": 0, "planes": 1, "per_plane": 12}],
        satellite={"rate": "10 Mbit/s"},
        gateway={"min_elevation": 5, "antennas": 1, "rate": "4 Mbit/s", "queue": "1 s"},
        gateways=[{"name": "g0", "lat": 0, "lon": 27}, {"name": "g1", "lat": 0, "lon": 27.1}],
        terminal={"min_elevation": 30},
        terminals=[{"name": "u", "count": 60, "lat": 0, "lon": 27, "radius": "1500 km"}],
        endpoints=[],
        traffic=[{"from": "gateway", "to": "u", "rate": "24 Mbit/s"}],
        changes=[{"known": "2600 ms", "at": "3 s", "node": "s/0/1", "rate": "1 Gbit/s"}],
    )
    live = skein.run(settings, "--offline")
    assert counts_of(live) == counts_of(skein.run(as_planned(settings, live), "--offline"))


@pytest.mark.parametrize("lag_ms, lead_ms", [(3000, 1000), (500, 400)])
def test_a_handover_that_a_controller_orders_is_announced_once_it_is_known(skein, lag_ms, lead_ms):
    routing = controller(skein, {3000: {"terminals": [{"terminal": "a", "satellite": "s/0/1"}]}}, lag_ms)
    result = skein.run(still_ring(routing=routing, notices={"lead": "1 s"}), "--offline")
    assert satellites_of(result)[29:31] == ["s/0/0", "s/0/1"]
    (notice,) = (row for row in result.table("notices") if row["kind"] == "planned")
    assert notice["at_ns"] - notice["sent_ns"] == lead_ms * MS


def pausing_each_slot(during_outage):
    """Every terminal has an outage of 300 ms at 2 s."""
    handover = {"slot": "2 s", "outage": "300 ms", "outage_every_slot": True, "during_outage": during_outage}
    return still_ring(time={"dilation": 1, "epoch": "100 ms"}, handover=handover)


@pytest.mark.parametrize("discipline", ["fq_codel", "priority"])
def test_packets_that_a_new_discipline_holds_are_lost_at_the_cut_with_those_ahead(skein, discipline):
    settings = pausing_each_slot("drop")
    settings["endpoints"][0].update(up_rate=RATE, queue="1 s")
    settings["events"] = [{"at": "1500 ms", "node": "a", "discipline": discipline}]
    result = send(skein, settings, stream("a", "v", every=SPACING // 2, until=2500 * MS))
    held = [row for row in result.packets if 1500 * MS <= row["sent_ns"] < 2000 * MS]
    assert {row["due_ns"] for row in held if row["fate"] != "queue_full"} == {2000 * MS}


def test_an_extra_slot_alters_nothing_as_a_cell_gets_a_discipline_and_an_outage_ends(skein):
    settings = pausing_each_slot("hold")
    settings["cells"] = [{"name": "c", "members": "a", "up_rate": RATE, "down_rate": RATE, "sharing": "fifo"}]
    settings["events"] = [{"at": "2300 ms", "cell": "c", "discipline": "codel"}]
    packets = stream("a", "v", every=2 * SPACING, until=3500 * MS)
    changed = {**settings, "changes": [{"known": "2300 ms", "node": "v", "loss": 0}]}
    assert fates(send(skein, changed, packets)) == fates(send(skein, settings, packets))


def test_a_logged_change_meets_the_queue_that_a_later_run_has_lengthened(skein):
    """The second entry is as `skein event` adds it to the log that the run began with."""
    longer = {"known": "500 ms", "at": "600 ms", "settled": True, "node": "g", "queue": "1 s"}
    changes = [{"known": "3 s", "node": "g", "down": True}, longer]
    settings = still_ring(gateway={"rate": RATE, "antennas": 1}, changes=changes)
    packets = stream("v", "a", every=SPACING // 2, until=DURATION)
    live = send(skein, settings, packets)
    assert fates(live) == fates(send(skein, as_planned(settings, live), packets))


def test_a_contact_that_has_ended_sends_its_managed_queue_with_its_rows_loss(skein):
    (skein.folder / "links.csv").write_text("a,b,until_s,loss\ns/0/0,s/0/2,1,0.5\n")
    endpoints = [{"name": "a", "satellite": "s/0/0"}, {"name": "v", "satellite": "s/0/2"}]
    isl = {"rate": RATE, "queue": "3 s", "discipline": "head_drop", "grid": False, "links": "links.csv"}
    packets = stream("a", "v", every=MS // 10, start=900 * MS, until=940 * MS)
    result = send(skein, still_ring(endpoints=endpoints, isl=isl), packets)
    assert 160 < sum(row["detail"] == "loss" for row in result.packets) < 240


def live_and_planned(steps, **subject):
    events = [{"at": f"{ms} ms", **subject, **what} for ms, what in steps.items()]
    changes = [{"known": f"{ms - 400} ms", **one} for ms, one in zip(steps, events)]
    return {"changes": changes}, {"events": events}


DEEP_QUEUE = {"up_rate": RATE, "queue": "1 s"}
FADE_WHILE_DOWN = {1000: {"down": True}, 1200: {"rate": "300 kbit/s"}, 2000: {"rate": "10 kbit/s"}}


@pytest.mark.parametrize(
    "steps, terminal",
    [
        (FADE_WHILE_DOWN, {"burst": "300 kB"}),
        ({2000: {"rate": "5 kbit/s"}}, {"rate_at_min_elevation": "30 %"}),
    ],
)
def test_a_live_fade_makes_a_groups_queue_last_over_a_minute(skein, steps, terminal):
    settings = world(
        duration="3 s",
        time={"dilation": 1},
        terminal={**DEEP_QUEUE, **terminal},
        terminals=[{"name": "u", "count": 2, "lat": 47, "lon": 7, "radius": "50 km"}],
        traffic=[{"from": "u", "to": "gateway", "rate": "12 Mbit/s"}],
    )
    live, planned = (skein.run(settings | log, "--offline") for log in live_and_planned(steps, group="u"))
    assert counts_of(live) == counts_of(planned)


def test_a_fade_after_a_down_alters_no_fate_of_an_endpoints_packets(skein):
    packets = stream("a", "v", every=SPACING // 3, until=990 * MS)
    settings = world(DEEP_QUEUE, duration="3 s")
    live, planned = (
        send(skein, settings | log, packets) for log in live_and_planned(FADE_WHILE_DOWN, node="a")
    )
    assert fates(live) == fates(planned)


def test_no_packet_enters_the_link_of_a_gateway_that_is_down_after_its_delay_has_ended(skein):
    """Those in flight arrive behind the delayed ones, and hops.csv counts that as a wait before leaving."""
    events = [event(0, 1000 * MS, node="g", delay="400 ms"), event(1100 * MS, 2000 * MS, node="g", down=True)]
    result = send(skein, still_ring(events=events), stream("v", "a", every=SPACING, until=1900 * MS))
    hops = [hop for hop in result.table("hops") if hop["from"] == "g"]
    assert max(hop["arrived_ns"] for hop in hops) < 1100 * MS < max(hop["left_ns"] for hop in hops)
    arrivals = [hop["left_ns"] + hop["delay_ns"] for hop in hops]
    assert arrivals == sorted(arrivals)


@pytest.mark.parametrize("discipline", ["tail_drop", "head_drop"])
def test_a_turned_antennas_queue_is_passed_on_at_the_rate_that_an_event_has_set(skein, discipline):
    """The satellite has twice the antenna's rate, and a queue far shorter than the antenna's."""
    settings = world(
        duration="2 s",
        time={"dilation": 100, "epoch": "20 ms"},
        handover={"slot": "100 s"},
        gateway={"antennas": 1, "rate": "10 Mbit/s", "queue": "1 s", "discipline": discipline},
    )
    packets = stream("a", "v", every=MS * 6 // 10, until=900 * MS)
    landings = [hop["from"] for hop in send(skein, settings, packets).table("hops") if hop["to"] == "g"]
    assert landings[0] != landings[-1]
    logs = live_and_planned({960: {"rate": "20 Mbit/s"}}, node=landings[0])
    logs[0]["changes"][0]["known"] = "920 ms"
    live, planned = (send(skein, settings | log, packets, hosts) for log, hosts in zip(logs, [2, 1]))
    assert {row["fate"] for row in planned.packets} == {"delivered"}
    assert fates(live) == fates(planned)
