"""Shares of a rate, ramps, rain, and traces that scale a link."""

import json
from collections import Counter

import pytest
from support.offline import MS, send, stream, world
from support.program import FINISHED
from support.scenario import endpoint, scenario
from support.waiting import wait_until

LINK = {"up_rate": "10 Mbit/s", "queue": "5 packets"}
FLOOD = stream("a", "v", MS // 2, 1600 * MS)


def sent_in_each(result, span_ms):
    """How many packets the uplink of `a` sends. At its own rate that is one a millisecond."""
    counts = Counter(
        (hop["left_ns"] - 1) // (span_ms * MS) for hop in result.table("hops") if hop["from"] == "a"
    )
    return [counts[span] for span in range(1600 // span_ms)]


def test_a_full_link_follows_a_ramp_down_and_a_live_one_back(skein):
    down = {"at": "200 ms", "node": "a", "rate": "20 %", "ramp": "400 ms"}
    back = {"known": "1000 ms", "node": "a", "up_rate": "100 %", "ramp": "400 ms"}
    result = send(skein, world(LINK, events=[down], changes=[back]), FLOOD, hosts=3)
    assert sent_in_each(result, 200) == pytest.approx([200, 160, 80, 40, 40, 80, 160, 200], abs=1)
    assert skein("replay", result.folder, "--json", "--hosts", 1).json()["identical"]


def test_a_trace_of_shares_scales_the_link_and_keeps_its_outages(skein):
    (skein.folder / "fade.csv").write_text("\ufefftime (ms),up_rate (%)\r\n0,100\r\n250,50\r\n1200,10")
    handover = {"slot": "800 ms", "outage": "100 ms", "outage_every_slot": True}
    settings = world({**LINK, "trace": "fade.csv"}, time={"epoch": "100 ms"}, handover=handover)
    result = send(skein, settings, FLOOD, hosts=2)
    expected = [100, 100, 75] + [50] * 5 + [0] + [50] * 3 + [10] * 4
    assert sent_in_each(result, 100) == pytest.approx(expected, abs=1)
    assert not result.summary["warnings"]


def test_a_program_feels_rain_that_is_given_live(skein):
    settings = scenario(
        duration="600 s",
        host_timeout="60 s",
        time={"dilation": 0},
        record={"hops": True},
        endpoints=[endpoint("london", down_rate="1 Mbit/s", queue="10 s"), endpoint("new-york")],
        apps=[
            {"on": "london", "command": "while :; do curl -s $SKEIN_API/link >> links; sleep 0.1; done"},
            {"on": "new-york", "command": "ping -i 0.2 -s 1222 london > pings"},
        ],
    )

    def lines(name):
        path = skein.folder / name
        return path.read_text().split("\n")[:-1] if path.exists() else []

    run = skein.start_run(settings, "--hosts", 2)
    wait_until(lambda: len(lines("pings")) > 1, "an answer")
    region = 'region={ city = "London", radius = "30 km" }'
    at_ns = skein("event", "--json", region, "rain=10mm/h", "ramp=300ms").json()["at_ns"]
    wait_until(lambda: any(json.loads(line)["time_ns"] > at_ns + 300 * MS for line in lines("links")), "rain")
    down_bps, before = json.loads(lines("links")[-1])["down_bps"], len(lines("pings"))
    wait_until(lambda: len(lines("pings")) > before + 2, "more answers")
    skein("stop")
    result = run.result()
    assert 0.4e6 < down_bps < 0.7e6
    hops = [hop for hop in result.table("hops") if hop["to"] == "london"]
    assert min(hop["left_ns"] - hop["arrived_ns"] for hop in hops) == pytest.approx(10 * MS, rel=0.001)
    in_rain = [hop["left_ns"] - hop["arrived_ns"] for hop in hops if hop["arrived_ns"] > at_ns + 300 * MS]
    assert min(in_rain) == pytest.approx(1e13 / down_bps, rel=0.001)
    assert skein("replay", result.folder, "--json", expect=FINISHED).json()["identical"]
