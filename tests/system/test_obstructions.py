"""An obstruction blocks a link for just as long as its satellite is behind it."""

import itertools
import json
import math

import pytest
from support.offline import MS, send, stream, world
from support.program import FINISHED
from support.scenario import endpoint, scenario
from support.waiting import wait_until

TREES = [{"azimuth": [330, 80]}, {"azimuth": [120, 200], "elevation": 80}]


def bearing(satellite, seconds):
    """From endpoint `a` of world(), worked out from the shell's description alone."""
    plane, index = map(int, satellite.split("/")[1:])
    radius, tilt, lat = 7_371_000, math.radians(60), math.radians(47)
    node = math.tau * plane / 24 - 7.2921159e-5 * seconds - math.radians(7)
    along = math.tau * (index / 24 + plane / 576) + seconds * math.sqrt(398_600.4418e9 / radius**3)
    x, y, z = math.cos(along), math.sin(along) * math.cos(tilt), math.sin(along) * math.sin(tilt)
    out, east = x * math.cos(node) - y * math.sin(node), x * math.sin(node) + y * math.cos(node)
    north = z * math.cos(lat) - out * math.sin(lat)
    up = out * math.cos(lat) + z * math.sin(lat) - 6_371_000 / radius
    return math.degrees(math.atan2(east, north)) % 360, math.degrees(math.atan2(up, math.hypot(east, north)))


def is_behind_trees(azimuth, elevation):
    return azimuth >= 330 or azimuth <= 80 or (120 <= azimuth <= 200 and elevation <= 80)


def wooded():
    return world(
        {"obstructions": TREES},
        time={"dilation": 150, "epoch": "20 ms"},
        handover={"slot": "45 s", "policy": "spread"},
    )


def test_packets_are_lost_to_the_millisecond_on_any_hosts(skein):
    packets = stream("a", "v", MS, 1600 * MS, start=MS // 2, bytes=100)
    result = send(skein, wooded(), packets, hosts=3)
    links = [row for row in result.table("links") if row["endpoint"] == "a"]
    for row in links:
        seen = bearing(row["satellite"], 150 * row["time_ns"] / 1e9)
        assert (row["azimuth_deg"], row["elevation_deg"]) == pytest.approx(seen, abs=0.01)
        assert bool(row["obstructed"]) == is_behind_trees(*seen)
    blocked = [is_behind_trees(*bearing(links[ms // 20]["satellite"], 0.15 * ms)) for ms in range(1600)]
    assert len(list(itertools.groupby(blocked))) >= 3
    assert [row["detail"] == "obstructed" for row in result.packets] == blocked
    assert [row["fate"] != "delivered" for row in result.packets] == blocked
    assert sum(row["obstructed"] for row in result.table("flows")) == sum(blocked)
    assert skein("replay", result.folder, "--json", "--hosts", 1).json()["identical"]

    chances = set(skein("path", skein.write(wooded()), "a", "v", "--format", "mahimahi").stdout.split())
    assert [str(ms + 1) not in chances for ms in range(1599)] == blocked[:-1]


def test_sky_gives_each_satellites_azimuth_and_whether_it_is_obstructed(skein):
    seen = skein("sky", skein.write(wooded()), "a", "--at", "1 s", "--json").json()["satellites"]
    assert {one["obstructed"] for one in seen} == {True, False}
    for one in seen:
        azimuth, elevation = bearing(one["satellite"], 150)
        assert one["azimuth_deg"] == pytest.approx(azimuth)
        assert one["obstructed"] == is_behind_trees(azimuth, elevation)


def test_ping_stops_and_returns_as_its_endpoint_is_steered_behind_a_wall_and_out(skein):
    london = endpoint("london", obstructions=[{"azimuth": [0, 180]}])
    watch = "while :; do curl -s $SKEIN_API/link >> states; sleep 0.1; done"
    settings = scenario(
        duration="600 s",
        time={"dilation": 0},
        endpoints=[london, endpoint("new-york")],
        apps=[
            {"on": "london", "command": watch},
            {"on": "london", "command": "ping -O -i 0.2 new-york > pings"},
        ],
        host_timeout="60 s",
    )
    seen = skein("sky", skein.write(settings), "london", "--json").json()["satellites"]
    run = skein.start_run(settings, "--hosts", 2)
    skein.wait_for_run_time(run, 0)

    def lines(name):
        path = skein.folder / name
        return path.read_text().split("\n")[:-1] if path.exists() else []

    def steer(is_obstructed, state, answer):
        to = next(one["satellite"] for one in seen if one["obstructed"] == is_obstructed)
        at_ns = skein("event", "--json", "node=london", f"handover_to={to}").json()["at_ns"]
        wait_until(lambda: any(json.loads(line)["time_ns"] > at_ns for line in lines("states")), "the change")
        assert json.loads(lines("states")[-1])["state"] == state
        before = len(lines("pings"))
        wait_until(lambda: sum(answer in line for line in lines("pings")[before:]) >= 3, answer)
        return at_ns

    start, end = steer(True, "obstructed", "no answer"), steer(False, "up", "bytes from")
    skein("stop")
    result = run.result()
    sent = [row for row in result.packets if row["from"] == "london"]
    assert {row["detail"] for row in sent if start <= row["sent_ns"] < end - MS} == {"obstructed"}
    assert {row["fate"] for row in sent if row["sent_ns"] >= end} == {"delivered"}
    assert skein("replay", result.folder, "--json", expect=FINISHED).json()["identical"]
