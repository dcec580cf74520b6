"""An endpoint with dishes and ground links."""

import json
import math
import os
from pathlib import Path

import pytest
from support import link_probe
from support.offline import MS, Packet, event, send, stream, world
from support.program import BAD_INPUT, DEGRADED, FINISHED
from support.waiting import wait_until

PROBE = ("python3", "-S", link_probe.__file__)
LTE = {"name": "lte", "ground": True, "delay": "20 ms", "rate": "10 Mbit/s"}
LEAST = 131_072  # A server's own link.
MPTCP = Path("/proc/sys/net/mptcp/enabled")
needs_mptcp = pytest.mark.skipif(
    not MPTCP.exists() or (MPTCP.read_text() == "0\n" and os.geteuid() != 0), reason="this user has no MPTCP"
)


def linked(lte=None, **settings):
    return world({"links": [{"name": "dish"}, {**LTE, **(lte or {})}]}, **settings)


def fibre_ns(a, b):
    (lat_a, lon_a), (lat_b, lon_b) = (map(math.radians, place) for place in (a, b))
    cosine = math.sin(lat_a) * math.sin(lat_b) + math.cos(lat_a) * math.cos(lat_b) * math.cos(lon_a - lon_b)
    return 6_371_000 * math.acos(cosine) * 1.5 * 1.468 / 0.299792458


def delays(result):
    return [row["due_ns"] - row["sent_ns"] if row["fate"] == "delivered" else None for row in result.packets]


@pytest.mark.parametrize("ends, bucket", [(("a.lte", "v"), "uplink"), (("v", "a.lte"), "downlink")])
def test_a_ground_link_has_its_queue_its_delay_and_the_fibre(skein, ends, bucket):
    settings = linked({"queue": "2 packets"}, record={"hops": True, "buckets": True})
    result = send(skein, settings, [Packet(5 * MS, *ends)] * 4, hosts=2)
    fixed = 20 * MS + fibre_ns((47, 7), (48, 8)) + LEAST
    assert delays(result) == [pytest.approx(fixed + count * MS, abs=3) for count in (1, 2, 3)] + [None]
    assert (result.packets[3]["fate"], result.packets[3]["bucket"]) == ("queue_full", bucket)
    assert {(hop["from"], hop["to"]) for hop in result.table("hops")} == {ends}
    assert {(row["bucket"], row["bucket_to"]) for row in result.table("buckets")} == {(bucket, "a.lte")}
    assert f"a.lte's {bucket} had no room" in skein("explain", result.folder, result.packets[3]["id"]).stdout


def test_an_event_or_a_region_touches_only_its_own_link(skein):
    events = [
        event(100 * MS, 200 * MS, node="a.dish", down=True),
        event(300 * MS, 400 * MS, node="a.lte", down=True),
        event(500 * MS, 600 * MS, node="g", down=True),
        event(700 * MS, 800 * MS, region={"lat": 47, "lon": 7, "radius": "5 km"}, down=True),
        event(900 * MS, 1000 * MS, node="s/0/0", down=True),
    ]
    packets = [Packet(at * MS, link, "v") for at in range(150, 1000, 200) for link in ("a.dish", "a.lte")]
    arrives = [delay is not None for delay in delays(send(skein, linked(events=events), packets, hosts=3))]
    assert (arrives[::2], arrives[1::2]) == (
        [False, True, False, False, True],
        [True, False, True, True, True],
    )


def test_a_ground_link_has_its_rows_and_its_notices(skein):
    events = [
        event(100 * MS, 200 * MS, node="a.lte", down=True),
        event(200 * MS, 300 * MS, node="a.lte", up_rate="1 Mbit/s", delay="5 ms"),
    ]
    result = send(skein, linked(events=events), [Packet(MS, "a", "v")])
    rows = [
        (row["delay_ns"], row["up_bps"], row["down_bps"])
        for row in result.table("links")
        if row["endpoint"] == "a.lte"
    ]
    assert rows[0:11:5] == [(20 * MS, 10e6, 10e6), (0, None, None), (25 * MS, 1e6, 10e6)]
    assert sorted((row["endpoint"], row["at_ns"], row["kind"]) for row in result.table("notices")) == [
        ("a.lte", at * MS, kind) for at in (100, 200) for kind in ("done", "planned")
    ]


def test_two_dishes_have_their_outages_in_turn(skein):
    links = [{"name": "x"}, {"name": "y", "avoid": "x", "handover": {"phase": "200 ms"}}]
    handover = {"slot": "600 ms", "outage": "50 ms", "outage_every_slot": True}
    settings = world({"links": links}, time={"epoch": "20 ms"}, handover=handover)
    packets = [one for dish in ("a.x", "a.y") for one in stream(dish, "v", 100 * MS, 1500 * MS, start=MS)]
    result = send(skein, settings, packets, hosts=2)
    lost = [(row["from"], row["sent_ns"] // MS) for row in result.packets if row["fate"] != "delivered"]
    assert lost == [("a.y", 201), ("a.x", 601), ("a.y", 801), ("a.x", 1201), ("a.y", 1401)]
    links = [(row["epoch"], row["satellite"]) for row in result.table("links") if row["satellite"]]
    assert len(set(links)) == len(links) == 160


def test_a_ground_link_follows_its_trace(skein):
    (skein.folder / "lte.csv").write_text("time_s,rate_mbps,delay_ms,loss\n0,10,30,0\n0.5,1,45,0\n1,1,45,1\n")
    settings = world({"links": [{"name": "lte", "ground": True, "trace": "lte.csv"}]})
    result = send(skein, settings, [Packet(at * MS, "a", "v") for at in (100, 600, 1100)])
    assert delays(result) == [31 * MS, 55 * MS, None]


def test_a_ground_links_own_delay_is_no_floor_to_its_trace(skein):
    (skein.folder / "dsl.csv").write_text("time_s,rate_mbps,delay_ms\n0,10,1.5\n")
    link = {"name": "dsl", "ground": True, "trace": "dsl.csv"}
    result = send(skein, world({"links": [link]}), [Packet(MS, "a", "v"), Packet(MS, "v", "a")], hosts=2)
    assert delays(result) == [2_500_000] * 2
    both = skein.write(world({"links": [link | {"delay": "40 ms"}]}))
    assert "the trace gives the delay" in skein("check", both, expect=BAD_INPUT).stderr


def test_ground_links_reach_dishes_and_each_other_alike_on_any_hosts(skein):
    settings = linked({"rate": "2 Mbit/s"})
    settings["endpoints"].append({"name": "b", "lat": 40, "lon": -3, "links": [{"name": "dish"}, LTE]})
    pairs = [("a.lte", "b.dish"), ("b.dish", "a.lte"), ("b.lte", "a.lte"), ("v", "a.lte")]
    packets = [one for ends in pairs for one in stream(*ends, 9 * MS, 800 * MS)]
    one, three = (send(skein, settings, packets, hosts) for hosts in (1, 3))
    assert delays(one) == delays(three) and None in delays(one)
    assert {(row["from"], row["to"]) for row in one.packets if row["fate"] == "delivered"} == set(pairs)
    assert {("a.lte", "g"), ("g", "a.lte")} <= {(hop["from"], hop["to"]) for hop in one.table("hops")}


def test_ground_links_need_no_gateway_to_reach_each_other(skein):
    endpoints = [{"name": name, "lat": 47, "lon": 7, "links": [LTE, {"name": "dish"}]} for name in "ab"]
    packets = [Packet(MS, "a", "b"), Packet(9 * MS, "a", "b.dish"), Packet(9 * MS, "a.dish", "b")]
    assert delays(send(skein, world(gateways=[], endpoints=endpoints), packets, 2)) == [42 * MS, None, None]


def test_servers_at_different_pops_can_meet_over_fibre(skein):
    settings = world(
        gateways=[{"name": "g", "lat": 48, "lon": 8}, {"name": "h", "lat": 40, "lon": -74}],
        pops=[{"name": "p", "lat": 50, "lon": 8}, {"name": "q", "lat": 41, "lon": -74}],
        endpoints=[{"name": "v", "pop": "p", "ground_delay": "1 ms"}, {"name": "w", "pop": "q"}],
    )
    assert send(skein, settings, [Packet(MS, "v", "w")]).packets[0]["hops"] > 3
    result = send(skein, {**settings, "fibre": {"between_servers": True}}, [Packet(MS, "v", "w")], hosts=2)
    assert delays(result) == [pytest.approx(MS + fibre_ns((50, 8), (41, -74)) + LEAST, abs=3)]


@needs_mptcp
def test_stock_mptcp_fails_over_on_two_hosts_and_the_run_replays(skein):
    apps = [{"on": ["a", "v"], "command": " ".join(PROBE) + " serve mptcp"}]
    settings = linked({"mtu": 1400}, duration="600 s", time={"dilation": 0}, record={}, apps=apps)
    run = skein.start_run(settings, "--hosts", 2, "--sync", "exact", "--set", "host_timeout=60s")
    skein.wait_for_run_time(run, 0)

    def on(endpoint, *command):
        return skein("exec", endpoint, "--", *command).stdout.strip()

    assert on("a", "sh", "-c", "hostname; echo $SKEIN_ENDPOINT; ls /sys/class/net/lte/mtu").split()[:2] == [
        "a",
        "a",
    ]
    asked = [("v",), ("v", "a.lte"), ("fd00::2",), ("fd00::2", "fd00::3")]
    assert [on("a", *PROBE, "ask", *ends) for ends in asked] == ["10.0.0.1", "10.0.0.3", "fd00::1", "fd00::3"]
    link = json.loads(on("a", "sh", "-c", "curl -sf --retry 50 $SKEIN_API/link?link=lte"))
    assert (link["endpoint"], link["link"], link["state"], link["up_bps"]) == ("a", "lte", "up", 10_000_000)
    assert "a.dish, a.lte" in on("a", "sh", "-c", "curl -s $SKEIN_API/link?link=wifi")
    assert on("v", *PROBE, "mptcp", "a", 2) == on("a", *PROBE, "mptcp", "fd00::2", 2) == "joined"

    notices = skein.start("exec", "a", "--", "sh", "-c", "curl -sND- $SKEIN_API/notices")
    client = skein.start("exec", "a", "--", *PROBE, "mptcp", "v", 2, skein.folder / "down")
    wait_until(lambda: "joined" in client.stdout and notices.stdout, "a second subflow")
    down_ns = skein("event", "--json", "node=a.dish", "down=true").json()["at_ns"]
    wait_until(lambda: '"done"' in notices.stdout and notices.stdout.endswith("\n"), "the notice")
    notice = json.loads(notices.stdout.splitlines()[-1])
    assert (notice["link"], notice["at_ns"], notice["to"]) == ("dish", down_ns, None)
    (skein.folder / "down").touch()
    client.wait(0)
    skein("stop", expect=None)

    result = run.result()
    later = [row for row in result.packets if row["sent_ns"] > down_ns and row["fate"] == "delivered"]
    assert sum(row["bytes"] for row in later if row["from"] == "a.lte") > 1_000_000
    assert not [row for row in later if "a.dish" in (row["from"], row["to"])]
    assert skein("replay", result.folder, "--json", expect=FINISHED).json()["identical"]


@pytest.mark.faults
def test_a_ground_link_outlives_a_host_that_was_sending_to_it(machines):
    cluster = machines(3)
    skein, options = cluster.skein, cluster.options
    apps = [
        {"on": "w", "command": "ping -q -i 0.02 a.lte"},
        {"on": "a", "command": " ".join(PROBE) + " serve"},
    ]
    settings = linked(duration="600 s", time={"dilation": 0}, record={}, apps=apps)
    settings["endpoints"].append({"name": "w", "lat": 40, "lon": -3, "links": [{**LTE, "mtu": 1300}]})
    for number, endpoint in enumerate(settings["endpoints"]):
        endpoint["host"] = "h2" if number == 2 else "h0"
    cluster.start()
    run = skein.start_run(settings, *options)
    skein.wait_for_run_time(run, 0, *options)
    learn_mtu = "until ping -c 1 -W 1 -M do -s 1400 -I lte w 2>&1 | grep 'mtu.*1300'; do :; done"
    skein("exec", *options, "a", "--", "sh", "-c", learn_mtu)
    cluster.kill(["h2"])
    assert skein("exec", *options, "v", "--", *PROBE, "ask", "a.lte").stdout == "10.0.0.2\n"
    wait_until(lambda: skein("status", "--json", *options).json()["verdict"] == "degraded", "the loss")
    assert skein("exec", *options, "v", "--", *PROBE, "ask", "a.lte").stdout == "10.0.0.2\n"
    skein("stop", *options, expect=None)
    result = run.result(DEGRADED)
    assert "h2" in result.lost_hosts
    assert {row["fate"] for row in result.packets if row["from"] == "v" and row["to"] == "a.lte"} == {
        "delivered"
    }


def test_a_program_that_takes_an_interface_down_gets_the_next_link_and_then_its_routes_back(skein):
    apps = [{"on": "v", "command": " ".join(PROBE) + " serve"}]
    run = skein.start_run(linked(duration="600 s", time={"dilation": 0}, apps=apps))
    skein.wait_for_run_time(run, 0)
    ask = " ".join(PROBE) + " ask v"
    script = f"""ip link set dish down; {ask}; ip link set lte down; ip link set lte up; ip link set dish up
        until [ $(ip route show table all proto static | grep -c ^default) = 8 ]; do sleep 0.05; done
        {ask}; ip -o route get 10.0.0.2 from 10.0.0.3 | grep -o 'dev [a-z]*'"""
    assert skein("exec", "a", "--", "sh", "-c", script).stdout.splitlines() == [
        "10.0.0.3",
        "10.0.0.1",
        "dev lte",
    ]
    skein("stop", expect=None)
    run.result()
