"""`explain` and the metrics put each part of a delay down to its own cause."""

import re

import pytest
from support.offline import MS, Packet, event, send, stream, world
from support.scenario import SHELL, endpoint, scenario
from support.view import ANY_PORT, View
from support.waiting import wait_until

SERVER = {"name": "server", "gateway": "gw"}
GATEWAY = {"name": "gw", "lat": 52.0, "lon": 1.0}


def assert_hops_add_up(skein, result, packet):
    lines = skein("explain", result.folder, packet["id"]).stdout.splitlines()
    hops = [re.findall(r"([\d.]+) ms", line) for line in lines if re.search(r"\+[\d.]+ ms", line)]
    waited, delay = (sum(float(hop[column]) for hop in hops) * 1e6 for column in (1, 2))
    assert (waited, delay) == pytest.approx((packet["wait_ns"], packet["propagation_ns"]), abs=10_000)


@pytest.mark.parametrize(
    "slow",
    [
        {"gateway": {"antennas": 1, "rate": "1 Mbit/s", "queue": "2 s"}},
        {"cells": [{"members": "london", "up_rate": "1 Mbit/s", "down_rate": "9 Mbit/s", "queue": "2 s"}]},
    ],
    ids=["antenna-that-turns", "cell"],
)
def test_a_wait_is_not_shown_as_a_links_delay(skein, slow):
    settings = scenario(
        duration="4 s",
        time={"dilation": 100},
        record={"hops": True},
        terminal={"queue": "2 s"},
        gateways=[GATEWAY],
        endpoints=[endpoint("london"), SERVER],
        **slow,
    )
    burst = [Packet(100 * MS, "server", "london", 1228), Packet(110 * MS, "london", "server", 1228)]
    result = send(skein, settings, burst * 150)
    packet = max(
        (row for row in result.packets if row["fate"] == "delivered"), key=lambda row: row["wait_ns"]
    )
    assert packet["wait_ns"] > 0.3e9
    assert_hops_add_up(skein, result, packet)


def test_a_relaying_gateways_delay_is_no_wait(skein):
    settings = scenario(
        duration="2 s",
        shells=[{**SHELL, "isl": "none"}],
        record={"hops": True},
        gateway={"delay": "7 ms", "min_elevation": 5, "antennas": 64},
        gateways=[{"name": "relay", "lat": 45.0, "lon": 11.0}],
        endpoints=[endpoint("london"), {"name": "athens", "lat": 38.0, "lon": 20.0}],
    )
    result = send(skein, settings, [Packet(100 * MS, "london", "athens", 84)])
    (packet,) = result.packets
    assert packet["fate"] == "delivered" and packet["hops"] >= 4
    assert_hops_add_up(skein, result, packet)


@pytest.mark.parametrize("ends", ["av", "va"])
def test_the_wait_at_the_node_that_lost_a_packet_can_be_its_longest(skein, ends):
    """The link after the satellite's own queue fades, and refuses packets that have waited there."""
    fade = event(1000 * MS, 1600 * MS, node="g" if ends == "av" else "a", rate="100 kbit/s")
    settings = world(satellite={"rate": "1 Mbit/s", "queue": "2 s"}, events=[fade])
    result = send(skein, settings, stream(*ends, every=2 * MS, until=300 * MS))
    packet = next(row for row in result.packets if row["fate"] == "queue_full")
    *_, last = (hop for hop in result.table("hops") if hop["id"] == packet["id"])
    waited_ms = (packet["due_ns"] - last["left_ns"] - last["delay_ns"]) / MS
    lines = skein("explain", result.folder, packet["id"]).stdout.splitlines()
    (longest,) = (line for line in lines if "longest wait" in line)
    assert waited_ms > 700 and f"lost at {packet['node']}" in longest and f"{waited_ms:.3f} ms" in longest


def test_the_metrics_keep_jitter_apart_from_queueing(skein):
    ping = {"on": "london", "command": "ping -q -i 0.05 new-york"}
    run = skein.start_run(scenario(duration="10 min", terminal={"up_jitter": "20 ms"}, apps=[ping]))
    skein.wait_for_run_time(run, 0)
    view, pair = View(skein.start("status", *ANY_PORT)), {"from": "london", "to": "new-york"}
    wait_until(lambda: (view.metric("skein_pair_packets_total", fate="delivered", **pair) or 0) > 20, "pings")
    queueing, jitter = (
        view.metric("skein_pair_delay_seconds_total", cause=cause, **pair) for cause in ("queueing", "jitter")
    )
    assert jitter > 0.1 and queueing < jitter / 10
