"""Held outages, events on terminals' links, traces and tracks."""

import random
import statistics
from collections import Counter

import pytest
from support.offline import MS, send, stream
from support.program import FINISHED
from support.scenario import endpoint, scenario
from test_link_settings import PACKET_BITS, run_offline, traffic

SERVER = {"gateways": [{"name": "gw", "lat": 52.0, "lon": 1.0}]}


def with_server(duration, apps=(), **keys):
    ends = [endpoint("london", **keys), {"name": "server", "gateway": "gw"}]
    return scenario(duration=duration, endpoints=ends, apps=list(apps), **SERVER)


def delivered(result, sender):
    rows = result.table("packets")
    return [row for row in rows if row["from"] == sender and row["fate"] == "delivered"]


@pytest.mark.parametrize("up", [True, False], ids=["up", "down"])
@pytest.mark.parametrize("during, lost", [("drop", 0.19), ("50 %", 0.095), ("hold", 0)])
def test_an_outage_loses_the_share_that_it_does_not_hold(skein, up, during, lost):
    settings = {
        "duration": "10 s",
        "time": {"dilation": 30},
        "handover": {"outage": "100 ms", "outage_every_slot": True, "during_outage": during},
        "terminal": {"queue": "200 ms"},
        "traffic": traffic("10 Mbit/s", up),
    }
    alone = run_offline(skein, settings).summary["synthetic"]
    assert 1 - alone["delivered"] / alone["offered"] == pytest.approx(lost, rel=0.12)
    assert run_offline(skein, settings, "--hosts", 3).summary["synthetic"] == alone


@pytest.mark.parametrize("up", [True, False], ids=["up", "down"])
def test_a_full_link_carries_nothing_while_it_holds(skein, up):
    settings = {
        "duration": "10 s",
        "time": {"dilation": 30},
        "handover": {"outage": "100 ms", "outage_every_slot": True, "during_outage": "hold"},
        "terminal": {"up_rate": "10 Mbit/s", "down_rate": "10 Mbit/s"},
        "traffic": traffic("40 Mbit/s", up),
    }
    sending_s = run_offline(skein, settings).summary["synthetic"]["delivered"] * PACKET_BITS / 10e6
    assert sending_s == pytest.approx(10.05 - 19 * 0.1, rel=0.005)


@pytest.mark.parametrize(
    "change, share",
    [
        ({"up_rate": "2 Mbit/s"}, 0.6),
        ({"down_rate": "2 Mbit/s"}, 1),
        ({"loss": "50 %"}, 0.75),
        ({"down": True}, 0.5),
    ],
)
def test_an_event_impairs_only_its_group_or_region(skein, change, share):
    def delivered_share(**area):
        events = [{"at": "1 s", "until": "3 s", **area, **change}]
        settings = {"duration": "4 s", "traffic": traffic("10 Mbit/s"), "events": events}
        synthetic = run_offline(skein, settings, "--hosts", 2).summary["synthetic"]
        return synthetic["delivered"] / synthetic["offered"]

    assert delivered_share(group="u") == pytest.approx(share, abs=0.03)
    assert delivered_share(region={"city": "London", "radius": "30 km"}) == pytest.approx(share, abs=0.03)
    assert delivered_share(region={"city": "Paris", "radius": "300 km"}) == 1


def test_changes_to_an_area_during_a_run_are_the_same_on_any_hosts(skein):
    rain = {"region": {"city": "London", "radius": "150 km"}, "up_rate": "300 kbit/s", "delay": "5 ms"}
    settings = {
        "time": {"dilation": 60},
        "handover": {"outage": "40 ms", "during_outage": "hold"},
        "terminals": [{"name": "u", "count": 60, "city": "London", "radius": "300 km"}],
        "traffic": [
            {**traffic("30 Mbit/s")[0], "on": "300 ms", "off": "200 ms"},
            *traffic("30 Mbit/s", up=False),
        ],
        "changes": [
            {"known": "700 ms", "for": "900 ms", **rain},
            {"known": "1100 ms", "for": "200 ms", "group": "u", "down": True},
        ],
    }
    alone = run_offline(skein, settings).summary["synthetic"]
    assert alone["queue_full"] > 0 and alone["no_link"] > 0
    assert run_offline(skein, settings, "--hosts", 3).summary["synthetic"] == alone


@pytest.mark.parametrize("at_ms", [1000, 1200, 1400], ids=["at a handover", "between two", "known at one"])
def test_an_uplink_that_a_change_fills_gains_nothing_at_handovers(skein, at_ms):
    """The change waits for a queue of 300 ms, and so holds four epochs after it is known."""
    fade = {"group": "u", "up_rate": "2 Mbit/s"}
    settings = {
        "duration": "10 s",
        "time": {"dilation": 30},
        "handover": {"policy": "spread"},
        "terminal": {"queue": "300 ms"},
        "traffic": traffic("8 Mbit/s"),
        "changes": [{"known": f"{at_ms - 400} ms", **fade}],
    }
    result = run_offline(skein, settings)
    assert result.scenario["changes"][0]["at"] == f"{at_ms} ms"
    alone, at_s = result.summary["synthetic"], at_ms / 1000
    assert alone["delivered"] * PACKET_BITS == pytest.approx(8e6 * at_s + 2e6 * (10.3 - at_s), rel=0.03)
    assert run_offline(skein, settings, "--hosts", 3).summary["synthetic"] == alone
    planned = {**settings, "changes": [], "events": [{"at": f"{at_ms} ms", **fade}]}
    assert run_offline(skein, planned, "--hosts", 2).summary["synthetic"] == alone


def pings(until):
    return stream("london", "server", every=20 * MS, until=until, bytes=84)


def test_a_short_gap_in_a_trace_holds_packets_and_one_with_no_end_loses_them(skein):
    (skein.folder / "link.csv").write_text("time_s,up_mbps\n0,10\n1,0\n1.5,10\n2,0\n")
    result = send(
        skein,
        with_server("3 s", trace="link.csv", trace_end="hold") | {"record": {"hops": True}},
        pings(3000 * MS),
    )
    left = [hop["left_ns"] for hop in result.table("hops") if hop["from"] == "london"]
    assert left[50:75] == pytest.approx([1500 * MS + 67_200 * number for number in range(1, 26)], abs=1)
    assert {round(row["due_ns"] / 1e9, 1) for row in result.packets[50:75]} == {1.5}
    assert [row["detail"] or row["fate"] for row in result.packets] == ["delivered"] * 100 + ["loss"] * 50


def test_a_mahimahi_trace_gives_each_seconds_throughput(skein):
    draw = random.Random(1)
    lines = sorted(
        1000 * second + draw.randint(1, 1000) for second in range(5) for _ in range(200 + 100 * second)
    )
    (skein.folder / "link.txt").write_text("".join(f"{line}\n" for line in lines + [5000]))
    up, down = (
        stream(*ends, every=MS // 2, until=5000 * MS, bytes=1500)
        for ends in (("london", "server"), ("server", "london"))
    )
    settings = with_server("5 s", trace={"up": "link.txt", "down": "link.txt"}, queue="2 s")
    result = send(skein, settings, up + down, hosts=2)
    for sender in ("london", "server"):
        rows = delivered(result, sender)
        seconds = Counter(int(row["due_ns"]) // 10**9 for row in rows)
        assert [seconds[second] for second in (2, 3, 4)] == pytest.approx([400, 500, 600], rel=0.02)


@pytest.mark.alone
def test_a_traces_delay_is_the_whole_paths_each_way_and_in_a_replay(skein):
    (skein.folder / "link.csv").write_text("time_s,up_delay_ms,down_delay_ms\n0,30,45\n1,31.5,60\n2,70,65\n")
    apps = [{"on": "london", "command": "ping -q -i 0.02 server"}]
    result = skein.run(with_server("3 s", apps, trace="link.csv"), "--hosts", 2)
    for sender, delays_ms in (("london", (30, 31.5, 70)), ("server", (45, 60, 65))):
        rows = [row for row in delivered(result, sender) if int(row["sent_ns"]) % 10**9 < 0.95e9]
        assert len(rows) > 50
        for row in rows:
            expected = delays_ms[min(2, int(row["sent_ns"]) // 10**9)]
            assert int(row["due_ns"]) - int(row["sent_ns"]) == pytest.approx(expected * 1e6, abs=0.1e6)
    assert "the model's, packet for packet" in skein("replay", result.folder, expect=FINISHED).stdout


@pytest.mark.parametrize(("delay_ms", "warnings"), [(1, 1), (80, 0)])
def test_the_result_warns_of_a_route_that_is_slower_than_its_trace(skein, delay_ms, warnings):
    (skein.folder / "link.csv").write_text(f"time_s,delay_ms\n0,{delay_ms}\n")
    result = send(skein, with_server("1 s", trace="link.csv"), pings(1000 * MS))
    assert len(delivered(result, "london")) == 50
    assert sum("slower than a trace's delay" in line for line in result.summary["warnings"]) == warnings


def test_a_moving_endpoint_has_the_path_of_the_place_that_it_is_at(skein):
    def delays_ms(**place):
        ends = [{"name": "plane", **place}, {"name": "server", "gateway": "gw"}]
        settings = scenario(duration="6 s", time={"dilation": 150}, endpoints=ends, **SERVER)
        rows = skein("path", skein.write(settings), "plane", "server").stdout.splitlines()[1:]
        return [int(row.split(",")[1]) / 1e6 for row in rows]

    def flight(altitude_km):
        rows = f"0,50,-60,{altitude_km}\n150,50,-60,{altitude_km}\n600,50,0,{altitude_km}\n"
        (skein.folder / "flight.csv").write_text("time_s,lat,lon,altitude_km\n" + rows)
        return delays_ms(track="flight.csv", track_end="hold")

    low = flight(0)
    assert low[:9] == pytest.approx(delays_ms(lat=50, lon=-60)[:9], abs=1e-5)
    assert low[41:] == pytest.approx(delays_ms(lat=50, lon=0)[41:], abs=1e-5)
    assert statistics.median(a - b for a, b in zip(low, flight(30))) == pytest.approx(0.09, abs=0.02)
