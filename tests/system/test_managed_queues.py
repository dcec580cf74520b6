"""Disciplines act on real and synthetic packets wherever the bottleneck is."""

import math

import pytest
from support.offline import MS, event, send, stream, world
from support.program import BAD_INPUT, LATE, Result

ECT_1, ECT_0, CE = 1, 2, 3
PLACES = ["endpoint", "fair", "fifo", "satellite", "isl", "gateway"]
SHARED = PLACES[1:]


def bottleneck(place, management, load=None, **settings):
    """From `v` to `a`, only `place` is as slow as 10 Mbit/s. Neighbours of `a` are sent `load`."""
    bucket = {"queue": "500 ms", **management}
    link = {"up_rate": "10 Mbit/s", "down_rate": "10 Mbit/s", **bucket}
    home = {"lat": 47, "lon": -70 if place == "isl" else 7}
    if place in ("fair", "fifo"):
        settings["cells"] = [{"members": ["a", "others"], "sharing": place, **link}]
    elif place != "endpoint":
        settings[place] = {"rate": "10 Mbit/s", "burst": "0 B", **bucket}
    return world(
        {**home, **(link if place == "endpoint" else {})},
        terminals=[{"name": "others", "count": 4, **home, "radius": "1 km"}],
        traffic=[{"from": "gateway", "to": "others", **load}] if load else [],
        **settings,
    )


def waits_ms(rows):
    return [row["wait_ns"] / MS for row in rows if row["fate"] == "delivered"]


@pytest.mark.parametrize("place", PLACES)
def test_codel_drops_by_its_control_law(skein, place):
    settings = bottleneck(place, {"discipline": "codel", "target": "10 ms", "interval": "60 ms"})
    result = send(skein, settings, stream("v", "a", every=MS // 2, until=400 * MS), hosts=2)
    dropped = [row for row in result.packets if row["fate"] != "delivered"]
    assert {row["drop_rule"] for row in dropped} == {"codel"}
    # At twice the link's rate, the wait reaches 10 ms after 20. The drop at 80 is of a packet from 40.
    assert dropped[0]["sent_ns"] == pytest.approx(40 * MS, abs=MS)
    due = dropped[0]["due_ns"]
    for count, row in enumerate(dropped, 1):
        assert row["due_ns"] == pytest.approx(due, abs=1.001 * MS)
        due += 60 * MS / math.sqrt(count)
    assert count > 30


@pytest.mark.parametrize("place", SHARED)
@pytest.mark.parametrize(
    "discipline, header", [("fq_codel", {}), ("dualpi2", {"ecn": ECT_1}), ("priority", {"dscp": 46})]
)
def test_a_call_passes_the_queue_that_synthetic_users_make(skein, place, discipline, header):
    settings = bottleneck(place, {"discipline": discipline}, {"rate": "11 Mbit/s", "dscp": 10})
    call = stream("v", "a", every=20 * MS, until=1500 * MS, start=500 * MS, bytes=200, **header)
    result = send(skein, settings, call, hosts=2)
    assert {row["fate"] for row in result.packets} == {"delivered"}
    # It waits for the packet that each link is sending, and under fq_codel for other new flows.
    assert (
        0.5
        < max(waits_ms(result.packets))
        < (3 if discipline == "fq_codel" else 1.2) * (4 if place == "isl" else 1)
    )
    is_coupled = discipline == "dualpi2" and place != "fair"
    assert (CE in {row["delivered_ecn"] for row in result.packets}) == is_coupled


@pytest.mark.parametrize("place", SHARED[1:])
def test_without_a_discipline_that_call_waits(skein, place):
    call = stream("v", "a", every=20 * MS, until=1500 * MS, start=500 * MS, bytes=200, dscp=46, ecn=ECT_1)
    assert max(waits_ms(send(skein, bottleneck(place, {}, {"rate": "11 Mbit/s"}), call).packets)) > 50


@pytest.mark.parametrize("place", ["fair", "fifo", "gateway"])
def test_priority_goes_before_any_fair_share(skein, place):
    packets = stream("v", "a", every=MS * 5 // 4, until=1500 * MS, dscp=20)

    def run(dscp):
        load = {"rate": "20 Mbit/s", "dscp": dscp}
        return send(
            skein, bottleneck(place, {"discipline": "priority", "queue": "50 ms"}, load), packets
        ).packets

    above, below = run(19), run(21)
    assert len(waits_ms(above)) == len(packets) and max(waits_ms(above)) < 2.5
    assert not [row for row in below if row["fate"] == "delivered" and 100 * MS < row["due_ns"] < 1600 * MS]


@pytest.mark.parametrize(
    "place, subject", [("endpoint", {"node": "a"}), ("fifo", {"cell": "a"}), ("gateway", {"node": "g"})]
)
def test_an_event_sets_a_discipline_for_its_time(skein, place, subject):
    events = [event(500 * MS, 1000 * MS, discipline="codel", interval="20 ms", **subject)]
    packets = stream("v", "a", every=MS * 9 // 10, until=1500 * MS, ecn=ECT_0)
    result = send(skein, bottleneck(place, {}, events=events), packets, hosts=2)
    marked = [row["due_ns"] / MS for row in result.packets if row["delivered_ecn"] == CE]
    # Outside a cell, the 56 ms of packets that tail drop took before the event keep their times.
    first = 520 + (0 if place == "fifo" else 56)
    assert first < min(marked) < first + 20 and 995 < max(marked) < 1020
    assert len(waits_ms(result.packets)) == len(packets)
    times = [row["due_ns"] for row in result.packets]
    assert times == sorted(times)


def test_a_packet_that_waits_into_another_slot_keeps_its_link_and_may_be_sent_back(skein):
    """That is no loop, though hops.csv has it leave one node twice in the new epoch."""
    settings = world(
        duration="3 s",
        seed=5,
        time={"dilation": 100, "epoch": "100 ms"},
        handover={"slot": "20 s"},
        isl={"rate": "2 Mbit/s", "queue": "300 ms", "discipline": "codel"},
        endpoints=[{"name": "a", "lat": 47, "lon": 7}, {"name": "v", "lat": 11, "lon": 87}],
    )
    hops = send(skein, settings, stream("a", "v", 4 * MS, 2500 * MS)).table("hops")
    assert len({(hop["id"], hop["from"], hop["epoch"]) for hop in hops}) < len(hops)


def test_explain_tells_of_a_mark_only_if_a_queue_set_it(skein):
    packets = [each for ecn in (ECT_0, CE) for each in stream("v", "a", every=MS, until=400 * MS, ecn=ecn)]
    result = send(skein, bottleneck("gateway", {"discipline": "codel"}), packets)
    ids = {(row["ecn"], row["delivered_ecn"]): row["id"] for row in result.packets}
    told = {ecns: "marked it" in skein("explain", result.folder, one).stdout for ecns, one in ids.items()}
    assert told == {(ECT_0, ECT_0): False, (ECT_0, CE): True, (CE, CE): False}


def test_synthetic_packets_with_ecn_are_marked_and_not_dropped(skein):
    def drops(ecn):
        settings = bottleneck("gateway", {"discipline": "codel"}, {"rate": "12 Mbit/s", "ecn": ecn})
        return skein.run(settings, "--offline").summary["synthetic"]["queue_full"]

    assert drops(False) > 20 and drops(True) == 0


@pytest.mark.parametrize("place", ["fifo", "satellite", "gateway"])
def test_buckets_csv_has_a_managed_queues_drops_and_waits(skein, place):
    settings = bottleneck(place, {"discipline": "codel"}, record={"buckets": True})
    result = send(skein, settings, stream("v", "a", every=MS // 2, until=300 * MS))
    rows = [row for row in result.table("buckets") if round(row["rate_bps"]) == 10e6]
    assert sum(row["packets"] for row in rows) == len(result.packets)
    assert sum(row["queue_full"] for row in rows) == len(result.packets) - len(waits_ms(result.packets)) > 0
    assert max(row["backlog_ns"] for row in rows) / MS == pytest.approx(max(waits_ms(result.packets)), abs=2)


@pytest.mark.parametrize(
    "settings, cause",
    [
        ({"isl": {"discipline": "red"}}, "dualpi2"),
        ({"gateway": {"target": "5 ms"}}, "add discipline"),
        ({"satellite": {"discipline": "codel", "interval": "0 ms"}}, "1 ms"),
        ({"events": [{"at": "1 s", "group": "others", "discipline": "codel"}]}, "always use tail_drop"),
        ({"events": [{"at": "1 s", "cell": "a", "rate": "1 Mbit/s"}]}, "sets only discipline"),
        ({"events": [{"at": "1 s", "cell": "v", "discipline": "codel"}]}, "in no cell"),
        ({"events": [{"at": "1 s", "node": "g", "target": "1 ms"}]}, "add discipline"),
        ({"load": {"rate": "1 Mbit/s", "dscp": 64}}, "0 to 63"),
    ],
)
def test_bad_settings_are_refused_with_their_cause(skein, settings, cause):
    assert cause in skein("check", skein.write(bottleneck("fair", {}, **settings)), expect=BAD_INPUT).stderr


RECEIVER = """
import socket, sys
family, level, option = (socket.AF_INET, 0, 13) if sys.argv[1] == "4" else (socket.AF_INET6, 41, 66)
inbox = socket.socket(family, socket.SOCK_DGRAM)
inbox.setsockopt(level, option, 1)
inbox.bind(("", 5000 + int(sys.argv[1])))
open("bound" + sys.argv[1], "w")
while inbox.recvmsg(2000, 64)[1][0][2][0] != 4 * 10 + 3:
    pass
print("marked")
"""
SENDER = """
import os, socket, sys, time
family, level, option = (socket.AF_INET, 0, 1) if sys.argv[1] == "4" else (socket.AF_INET6, 41, 67)
out = socket.socket(family, socket.SOCK_DGRAM)
out.setsockopt(level, option, 4 * 10 + 2)
to = socket.getaddrinfo("a", 5000 + int(sys.argv[1]), family)[0][4]
while not (os.path.exists("bound4") and os.path.exists("bound6")):
    time.sleep(0.01)
for _ in range(100):
    for _ in range(8):
        out.sendto(bytes(1200), to)
    time.sleep(0.005)
time.sleep(4)  # The queue empties.
"""


def test_a_kernel_accepts_marks_that_a_router_set_on_another_host_and_the_replay_has_them(skein):
    """The options are IP_RECVTOS and IPV6_RECVTCLASS, and IP_TOS and IPV6_TCLASS."""
    apps = [
        {"on": on, "name": f"{on}{version}", "command": f"python3 -c '{program}' {version}"}
        for on, program in (("a", RECEIVER), ("v", SENDER))
        for version in (4, 6)
    ]
    management = {"discipline": "fq_codel", "rate": "4 Mbit/s", "queue": "2 s"}
    ending = {"duration": "60 s", "end_with": [app["name"] for app in apps]}
    settings = bottleneck("isl", management, {"rate": "2 Mbit/s"}, apps=apps, **ending)
    result = skein.run(settings, "--hosts", 3, "--sync", "exact")
    assert all("marked" in (result.folder / f"apps/a{version}.out").read_text() for version in (4, 6))
    skein("replay", result.folder, "--out", "replay", expect=(0, LATE))

    def marks(of):
        end = result.summary["stopped"]["time_ns"]
        return {row["id"] for row in of.packets if row["delivered_ecn"] == CE and row["due_ns"] < end}

    assert marks(Result(skein.folder / "replay")) == marks(result) != set()


def test_a_live_change_sets_a_cells_discipline(skein):
    run = skein.start_run(bottleneck("fifo", {}, {"rate": "11 Mbit/s"}, duration="15 s"))
    skein.wait_for_run_time(run, 0.1)
    skein("event", "cell=cell0", "discipline=dualpi2", "target=20ms")
    result = run.result()
    assert result.scenario["changes"][-1]["discipline"] == "dualpi2"
    assert "synthetic digest: identical" in skein("replay", result.folder, expect=(0, LATE)).stdout
