"""Endpoints, programs and synthetic traffic on satellites."""

import json
import re

import pytest
from support.offline import EPOCH, MS, Packet, event, satellites_of, send, stream, world
from support.program import BAD_INPUT, DEGRADED, FINISHED, REPOSITORY
from support.view import ANY_PORT, View
from support.waiting import wait_until
from test_view import wait_for_text

ON_BOARD = 131_072
STORM = {"time": {"dilation": 500, "epoch": f"{EPOCH} ns"}, "handover": {"slot": "50 s"}}


def with_endpoints(*endpoints, **settings):
    settings = world(**settings)
    return {**settings, "endpoints": [*settings["endpoints"], *endpoints]}


def endings(result):
    return [(row["to"], row["fate"], row["node"], row["due_ns"]) for row in result.packets]


def assert_replays(skein, result, *options):
    said = skein("replay", result.folder, *options, expect=FINISHED).stdout
    assert re.search(r"real packets.*: ([\d,]+) of \1 identical", said), said


def test_packets_from_on_board_pass_the_satellites_bucket_and_stop_while_it_is_down(skein):
    settings = with_endpoints(
        {"name": "sat", "satellite": "s/4/7"},
        events=[
            event(0, 100 * MS, node="s/4/7", rate="10 Mbit/s", queue="2.5 ms", burst="0 B"),
            event(400 * MS, 800 * MS, node="s/4/7", down=True),
        ],
    )
    both_ways = [Packet(ms * MS, *ends) for ms in (200, 500, 900) for ends in (("sat", "v"), ("a", "sat"))]
    result = send(skein, settings, [Packet(5 * MS, "sat", "v")] * 5 + both_ways, hosts=2)
    fates = [row["fate"] for row in result.packets]
    assert fates[:5] == ["delivered"] * 3 + ["queue_full"] * 2 and result.packets[4]["node"] == "s/4/7"
    assert fates[5:] == ["delivered"] * 2 + ["no_link"] * 2 + ["delivered"] * 2
    left = sorted(hop["left_ns"] for hop in result.table("hops") if hop["from"] == "s/4/7")
    assert left[:3] == pytest.approx([ms * MS + ON_BOARD for ms in (6, 7, 8)], abs=1000)


def test_a_fleets_name_follows_the_handovers_on_any_hosts(skein):
    fleet = {"name": "cache", "satellite": "s/*/*[0-7]"}
    packets = stream("a", "cache", EPOCH, 1600 * MS, start=MS) + [Packet(1599 * MS, "v", "cache")]
    result = send(skein, with_endpoints(fleet, **STORM), packets)
    serving = satellites_of(result)
    expected = [f"cache-{name}".replace("/", "-") if name[-1] < "8" else None for name in serving]
    assert len(set(expected)) > 3
    assert [row["to"] for row in result.packets] == [name or "cache" for name in (*expected, None)]
    assert {(row["fate"], row["hops"]) for row in result.packets if row["to"] != "cache"} == {
        ("delivered", 2)
    }
    assert {row["detail"] for row in result.packets if row["to"] == "cache"} == {"no_route"}
    for pin in ({}, {"host": "h1"}):
        assert endings(send(skein, with_endpoints(fleet | pin, **STORM), packets, hosts=3)) == endings(result)
    assert_replays(skein, result, "--hosts", 2)
    paths = skein("path", result.folder / "scenario.toml", "a", "cache").stdout.splitlines()[1:]
    assert [line.split(">")[-1] if ">" in line else None for line in paths] == expected


def test_packets_that_find_no_member_count_as_lost(skein):
    settings = with_endpoints(
        {"name": "cache", "satellite": "s/*"}, events=[event(400 * MS, 1200 * MS, node="a", down=True)]
    )
    result = send(skein, settings, stream("a", "cache", 100 * MS, 1600 * MS, start=MS))
    assert sum(row["no_link"] for row in result.table("flows") if row["to"] == "cache") == 8
    whole = skein("explain", result.folder, "--to", "cache").stdout.split("together")[1]
    assert re.search(r"lost +50.00 %", whole)
    assert "8 lost" in skein("explain", result.folder, "--from", "a").stdout
    settings["checks"] = [{"subject": "all pairs", "measure": "packets lost", "max": 0}]
    [table] = skein.folder.glob("*packets.csv")
    checked = skein("run", skein.write(settings), "--offline", "--packets", table, expect=8)
    assert "packets lost is 50 %" in checked.output


def test_a_satellite_without_a_member_takes_nothing_for_the_fleet(skein):
    settings = with_endpoints(
        {"name": "cache", "satellite": ["s/0/0"]}, {"name": "sat", "satellite": "s/0/0"}
    )
    result = send(skein, settings, [Packet(MS, "a", "cache"), Packet(2 * MS, "sat", "cache")])
    assert [(row["to"], row["fate"]) for row in result.packets] == [
        ("cache", "no_link"),
        ("cache-s-0-0", "delivered"),
    ]


def test_an_event_for_a_queue_on_board_names_the_satellite(skein):
    settings = with_endpoints(
        {"name": "sat", "satellite": "s/4/7"}, events=[event(0, EPOCH, node="sat", rate="1 Mbit/s")]
    )
    assert "name its satellite, s/4/7" in skein("check", skein.write(settings), expect=BAD_INPUT).stderr


def test_an_imager_delivers_only_during_its_contacts(skein):
    """One satellite over the equator passes two stations in half a turn, and sees each for 26.9 degrees."""
    settings = world(
        duration="3400 ms",
        earth={"model": "sphere"},
        time={"dilation": 1000, "epoch": "5 ms"},
        handover={"slot": "5 s"},
        shells=[{"name": "eye", "altitude": "1000 km", "inclination": 0, "planes": 1, "per_plane": 1}],
        gateways=[{"name": f"g{lon}", "lat": 0, "lon": lon} for lon in (-90, 40, 120)],
        endpoints=[],
    )
    for to, passes in (("gateway", 2), (["g-90", "g120"], 1)):
        settings["traffic"] = [{"from": "eye/0/0", "to": to, "rate": "200 Mbit/s"}]
        counts = skein.run(settings, "--offline").summary["synthetic"]
        assert counts["offered"] == pytest.approx(3.4 * 200e6 / 9600, rel=0.02)
        assert counts["delivered"] / counts["offered"] == pytest.approx(passes * 26.9 / 180, rel=0.04)
        assert counts["delivered"] + counts["no_link"] == counts["offered"]


def test_traffic_from_a_shell_has_one_digest_and_is_forecast(skein):
    gateways = [{"name": "g", "lat": 48, "lon": 8}, {"name": "h", "lat": -30, "lon": 140}]
    settings = world(
        traffic=[{"from": "s/*", "to": "gateway", "rate": "200 Mbit/s"}], gateways=gateways, **STORM
    )
    one, three = (skein.run(settings, "--offline", "--hosts", hosts).summary["synthetic"] for hosts in (1, 3))
    assert one["digest"] == three["digest"] and one["delivered"] == one["offered"] > 30_000
    forecast = skein("check", skein.write(settings), "--json").json()["traffic"]
    assert forecast["hops_per_packet"] == pytest.approx(one["hops"] / one["offered"], rel=0.1)


ECHO = """
import os, socket, threading
name = os.environ["SKEIN_SATELLITE"].encode()
udp = socket.socket(socket.AF_INET6, socket.SOCK_DGRAM)
udp.bind(("::", 7))
tcp = socket.create_server(("::", 7), family=socket.AF_INET6, dualstack_ipv6=True)
def accept():
    while True:
        tcp.accept()[0].sendall(name)
threading.Thread(target=accept, daemon=True).start()
while True:
    udp.sendto(name, udp.recvfrom(99)[1])
"""
ASK = """
import socket, time
def ask(family, kind):
    while True:
        try:
            with socket.socket(family, kind) as port:
                port.settimeout(2)
                port.connect(("cache", 7))
                if kind == socket.SOCK_DGRAM:
                    port.send(b"?")
                return port.recv(99).decode()
        except OSError:
            time.sleep(0.1)
for family in socket.AF_INET, socket.AF_INET6:
    print(ask(family, socket.SOCK_DGRAM), ask(family, socket.SOCK_STREAM))
"""


def test_programs_reach_the_serving_satellite_through_a_live_failure_on_two_hosts(skein):
    """The server binds to no address, and the client takes answers only from the one that it called."""
    sky = skein("sky", skein.write(world()), "a", "--json").json()
    first, second = (each["satellite"] for each in sky["satellites"][:2])
    (skein.folder / "echo.py").write_text(ECHO)
    settings = with_endpoints(
        {"name": "cache", "satellite": [first, second], "host": "h1"},
        user={"host": "h0"},
        duration="600 s",
        host_timeout="60 s",
        apps=[{"on": "cache", "command": "python3 echo.py"}],
    )
    run = skein.start_run(settings, "--hosts", 2)
    skein.wait_for_run_time(run, 0.1)

    member = f"cache-{first}".replace("/", "-")

    def api(path):
        return json.loads(
            skein("exec", member, "--", "sh", "-c", f"curl -sf --retry 60 $SKEIN_API{path}").stdout
        )

    assert skein("exec", "a", "--", "python3", "-c", ASK).stdout.split() == [first] * 4
    assert api("/link")["satellite"] == first
    assert api("/position")["lat_deg"] == pytest.approx(47, abs=10)
    assert {each["name"] for each in api("/contacts?within_s=5")["contacts"]} == {"a", "g"}
    kinds = sorted(each["kind"] for each in api("/neighbours")["neighbours"])
    assert kinds == ["gateway", *["satellite"] * 4, "terminal"]
    # A router's answer to the fleet's address goes back to the member that sent from it.
    expire = "until ping -c 1 -W 2 -t 1 -I 10.96.0.1 a | grep exceeded; do :; done"
    skein("exec", member, "--", "sh", "-c", expire)

    skein("event", f"node={first}", "down=true")
    wait_until(lambda: api("/position")["state"] == "down", "the satellite to go down")
    assert skein("exec", "a", "--", "python3", "-c", ASK).stdout.split() == [second] * 4
    skein("stop", expect=None)
    assert_replays(skein, run.result())


def test_the_live_page_follows_a_pair_to_its_satellite(skein, browser):
    apps = [{"on": "a", "command": "ping -i 0.2 sat"}]
    settings = with_endpoints({"name": "sat", "satellite": "s/4/7"}, duration="600 s", apps=apps)
    browser.open(View(skein.start_run(settings, *ANY_PORT)).url + "#from=a&to=sat")
    wait_for_text(browser, "#route", "s/4/7 › sat")
    wait_for_text(browser, "#pair-news", "sat: on board of s/4/7")
    browser.assert_no_errors()


def test_the_cache_example_draws_its_figure(skein):
    example = REPOSITORY / "examples/orbit"
    still = ("--set", "time.dilation=0")
    links = skein.run(example / "cache.toml", *still, "--set", "duration=100ms", "--offline").table("links")
    serving = ",".join(row["satellite"] for row in links if row["satellite"])
    few = ("--set", f"endpoints.orbit.satellite=[{serving}]", "--set", "duration=600s")
    run = skein.start_run(example / "cache.toml", *still, *few)

    def has_enough():
        logs = [
            log.read_text() for log in (skein.folder / "data/skein/store").glob("unsaved/*/apps/user-*.out")
        ]
        return len(logs) == 2 and all(min(log.count("orbit,hit"), log.count("pop,hit")) > 100 for log in logs)

    skein.wait_for_run_time(run, 2)
    wait_until(has_enough, "both users to have had hits")
    skein("stop", expect=None)
    result = run.result()
    said = skein.spawn([example / "plot_caches.py", result.folder], "figure").wait(0).stdout
    assert len(re.findall(r"median [\d.]+ ms", said)) == 4
    assert (result.folder / "caches.png").read_bytes().startswith(b"\x89PNG")

    def light_ns(cache):
        asked = (row for row in result.packets if row["from"] == "maputo" and row["fate"] == "delivered")
        return min(row["propagation_ns"] for row in asked if row["to"].startswith(cache))

    assert 3 * light_ns("orbit") < light_ns("pop")


@pytest.mark.faults
@pytest.mark.no_moves
def test_a_program_on_board_carries_on_once_its_satellite_is_taken_over(machines):
    """The satellites are on all hosts, and their programs on the first."""
    trio = machines(3)
    cluster, skein = trio.options, trio.skein
    settings = with_endpoints(
        {"name": "node", "satellite": [f"s/{plane}/{plane}" for plane in range(24)], "host": "h0"},
        {"name": "doomed", "gateway": "g", "host": "h2"},
        user={"host": "h0"},
        duration="600 s",
        traffic=[{"from": "s/*", "to": "gateway", "rate": "20 Mbit/s"}],
    )
    trio.start()
    run = skein.start_run(settings, *cluster, "--sync", "exact")
    skein.wait_for_run_time(run, 0.1, *cluster)
    trio.kill(["h2"])
    wait_until(lambda: "routes avoid h2" in trio.hosts["h0"].output, "the takeover")
    ping_all = "for at in $(seq 0 23); do until ping -c 1 -W 2 node-s-$at-$at; do :; done; done"
    skein("exec", *cluster, "a", "--", "sh", "-c", ping_all)
    skein("stop", *cluster, expect=None)
    result = run.result(DEGRADED)
    assert set(result.hosts["h2"]["nodes_down"]) & set(settings["endpoints"][2]["satellite"])
