"""A lead's hot and cold buckets against the exact model, and what a result says when they fall short."""

import csv
import random
import statistics

import pytest
from harness.lead_cases import MS, RINGS, Ring, ring_packets, ring_settings
from support.program import BAD_INPUT, INEXACT, VALID

SPAN = range(100 * MS, 2900 * MS)
LEAD = {"lead": "500 ms"}


def run(skein, settings, packets, background, expect=VALID):
    table = skein.folder / f"{skein.new_name('packets')}.csv"
    with table.open("w", newline="") as file:
        csv.writer(file).writerows([("sent_ns", "from", "to", "bytes"), *sorted(packets)])
    settings = {**settings, "duration": "3 s", "background": background}
    return skein.run(settings, "--offline", "--packets", table, expect=expect)


def listed(ring):
    return {**LEAD, "pairs": [[f"e{a}", f"e{b}"] for a, b in ring.real]}


def figures(result, sender):
    """The mean wait in milliseconds, and the loss in percent."""
    rows = [row for row in result.packets if row["from"] == sender]
    waits = [row["wait_ns"] / MS for row in rows if row["fate"] == "delivered"]
    return statistics.mean(waits), 100 - 100 * len(waits) / len(rows)


@pytest.mark.parametrize(
    "name, load, real, lists",
    [
        ("follow3", 90, 30, False),
        ("mixed3", 90, 30, True),
        ("one", 45, 60, True),
        ("apart", 90, 40, True),
        ("between", 110, 60, True),
        ("knock-on", 110, 60, True),
    ],
)
def test_each_pair_waits_and_loses_as_in_the_exact_model(skein, name, load, real, lists):
    ring = RINGS[name]
    settings, packets = ring_settings(ring, load), ring_packets(ring, real, SPAN, seed=1)
    exact = run(skein, settings, packets, {})
    ahead = run(skein, settings, packets, listed(ring) if lists else LEAD)
    for sender, _ in ring.real:
        wait, loss = figures(exact, f"e{sender}")
        assert wait > 1, "the case must have a queue"
        found = figures(ahead, f"e{sender}")
        assert found == (pytest.approx(wait, abs=0.3), pytest.approx(loss, abs=1))
    assert ahead.summary["real"]["rough"] == 0 and not ahead.summary["exact"]


def moving_sky(flows, gateway):
    """Slots last 300 ms. Each flow has its ends, its Mbit/s and its packets' size."""
    places = {"w": (40, -5), "e": (45, 35), "x": (-40, 150), "y": (-40, -90)}
    shell = {"name": "s", "altitude": "1000 km", "inclination": 53, "planes": 16, "per_plane": 16}
    return {
        "time": {"dilation": 150, "epoch": "20 ms"},
        "handover": {"slot": "45 s"},
        "shells": [{**shell, "phasing": 1}],
        "gateway": gateway,
        "gateways": [{"name": "g", "lat": 48, "lon": 8}],
        "endpoints": [
            *({"name": name, "lat": lat, "lon": lon} for name, (lat, lon) in places.items()),
            {"name": "v", "gateway": "g"},
        ],
        "terminals": [
            {"name": f"at-{name}", "count": 30, "lat": lat, "lon": lon, "radius": "50 km"}
            for name, (lat, lon) in places.items()
        ],
        "traffic": [
            {
                "from": f"at-{a}" if a in places else a,
                "to": f"at-{b}" if b in places else b,
                "rate": f"{mbps} Mbit/s",
                "size": f"{size} B",
            }
            for a, b, mbps, size in flows
        ],
    }


def test_the_queue_of_a_cold_uplink_whose_antenna_turns_joins_a_hot_one(skein):
    flows = [("gateway", "e", 90, 300), ("gateway", "w", 30, 300)]
    settings = moving_sky(flows, {"rate": "50 Mbit/s", "queue": "100 ms", "antennas": 4})
    packets = [(sent, "v", "w", 200) for sent in SPAN[::1_003_000]]
    wait, loss = figures(run(skein, settings, packets, {}), "v")
    found = figures(run(skein, settings, packets, {**LEAD, "pairs": [["v", "w"]]}), "v")
    assert wait > 5 and found == (pytest.approx(wait, abs=0.15), pytest.approx(loss, abs=0.3))


# With the far load, the front has no room to carry copies to their ends before each slot ends.
@pytest.mark.parametrize("far_mbps", [0.01, 400])
def test_queues_that_real_load_fills_pass_through_handovers_as_in_the_exact_model(skein, far_mbps):
    flows = [("w", "e", 45, 300), ("e", "gateway", 45, 300), ("x", "y", far_mbps, 64)]
    link = {"rate": "50 Mbit/s", "queue": "20 ms"}
    settings = {**moving_sky(flows, {**link, "antennas": 1}), "isl": link}
    draw = random.Random(1)
    packets = [(sent, a, b, 500) for a, b in ("we", "ev") for sent in draw.sample(SPAN, 7000)]
    exact = run(skein, settings, packets, {})
    ahead = run(skein, settings, packets, {**LEAD, "pairs": [["w", "e"], ["e", "v"], ["x", "y"]]})
    for sender in "we":
        wait, loss = figures(exact, sender)
        assert wait > 5
        assert figures(ahead, sender) == (pytest.approx(wait, abs=0.15), pytest.approx(loss, abs=1))


def behind_cold_links(full, size):
    """A ring whose links have 400 Mbit/s, and a flow that goes with the background to a bucket at 110%."""
    ring = Ring([3] if full == "link" else [], [(0, 5, 1)], [(0, 5)])
    settings = ring_settings(ring, 105, real_mbps=25, size=size)
    settings["isl"]["rate"] = "400 Mbit/s"
    if full == "satellite":
        settings["events"] = [{"at": "0 s", "node": "r/0/3", "rate": "100 Mbit/s"}]
    return ring, settings, [(sent, a, b, 500) for sent, a, b, _ in ring_packets(ring, 15, SPAN, seed=1)]


@pytest.mark.parametrize("full, size", [("link", "300 B"), ("satellite", "64 B")])
def test_a_packet_keeps_the_gap_that_it_makes_on_its_way_to_a_full_queue(skein, full, size):
    ring, settings, packets = behind_cold_links(full, size)
    wait, loss = figures(run(skein, settings, packets, {}), "e0")
    ahead = run(skein, settings, packets, listed(ring))
    assert wait > 10 and figures(ahead, "e0") == (pytest.approx(wait, abs=0.1), pytest.approx(loss, abs=0.3))
    assert ahead.summary["real"]["rough"] == 0


def test_traffic_that_crosses_the_way_to_a_full_queue_closes_that_gap(skein):
    ring = Ring([3], [(0, 5, 1), (0, 1, 1), (1, 2, 1), (2, 3, 1)], [(0, 5)])
    settings = ring_settings(ring, 130, real_mbps=25, size="300 B")
    settings["isl"]["rate"] = "400 Mbit/s"
    packets = [(sent, a, b, 500) for sent, a, b, _ in ring_packets(ring, 45, SPAN, seed=1)]
    _, loss = figures(run(skein, settings, packets, {}), "e0")
    assert loss > 5
    assert figures(run(skein, settings, packets, listed(ring)), "e0")[1] == pytest.approx(loss, abs=1)


def test_traffic_that_only_the_real_packets_meet_keeps_them_out_of_step_with_a_full_queue(skein):
    """The background and the pair are each paced by a full link of their own."""
    ring = Ring([], [(2, 5, 1), (0, 0, 1)], [(0, 5)])
    settings = ring_settings(ring, 460, real_mbps=80)
    settings["traffic"][1] |= {"size": "300 B", "rate": "400 Mbit/s"}
    settings["terminals"][2] |= {"count": 1, "up_rate": "400 Mbit/s"}
    settings["events"] = [
        {"at": "0 s", "link": ["r/0/3", "r/0/4"], "rate": "400 Mbit/s"},
        {"at": "0 s", "node": "r/0/0", "rate": "800 Mbit/s"},
    ]
    packets = [(sent, "e0", "e5", 1500) for sent in SPAN[::150_000]]
    _, loss = figures(run(skein, settings, packets, {}), "e0")
    assert loss > 5
    assert figures(run(skein, settings, packets, listed(ring)), "e0")[1] == pytest.approx(loss, abs=1)


def test_a_link_that_turns_hot_has_only_the_tokens_that_the_background_left(skein):
    ring = RINGS["one"]
    settings = ring_settings(ring, 90)
    settings["isl"]["burst"] = "2 MB"
    settings["traffic"].append({**settings["traffic"][0], "stop": "600 ms"})
    settings["events"].append({"at": "0 s", "until": "1 s", "link": ["r/0/3", "r/0/4"], "down": True})
    packets = ring_packets(ring, 40, range(1000 * MS, 2000 * MS), seed=1)
    wait, loss = figures(run(skein, settings, packets, {}), "e0")
    found = figures(run(skein, settings, packets, listed(ring)), "e0")
    assert wait > 10 and found == (pytest.approx(wait, abs=0.05), pytest.approx(loss, abs=0.3))


@pytest.mark.parametrize("discipline", ["codel", "dualpi2"])
def test_a_route_that_moves_onto_a_managed_queue_meets_what_it_has_learnt(skein, discipline):
    ring = RINGS["one"]
    settings = ring_settings(ring, 110)
    settings["isl"] |= {"discipline": discipline, "queue": "100 ms"}
    settings["events"].append({"at": "0 s", "until": "1 s", "link": ["r/0/3", "r/0/4"], "down": True})
    packets = ring_packets(ring, 10, range(1000 * MS, 2000 * MS), seed=1)
    wait, loss = figures(run(skein, settings, packets, {}), "e0")
    found = figures(run(skein, settings, packets, listed(ring)), "e0")
    assert loss > 1 and found == (pytest.approx(wait, abs=0.05), pytest.approx(loss, abs=0.3))


def test_a_route_that_moves_onto_a_queue_finds_that_its_own_packets_have_drained_it(skein):
    """A burst leaves a backlog behind a full link, which then feeds it at just its rate. The first pair takes
    a share of that full link, and the second comes to the backlog later."""
    ring = Ring([1, 3], [(1, 5, 1)], [(0, 2), (3, 6)])
    settings = ring_settings(ring, 120)
    settings["traffic"].append({**settings["traffic"][0], "from": "g3", "rate": "30 Mbit/s", "stop": "50 ms"})
    settings["events"].append({"at": "0 s", "until": "1 s", "link": ["r/0/5", "r/0/6"], "down": True})
    packets = [(sent, "e0", "e2", 1200) for sent in SPAN[::MS]]
    packets += [(sent, "e3", "e6", 60) for sent in range(1000 * MS, 2000 * MS, 7_100_000)]
    wait, _ = figures(run(skein, settings, packets, {}), "e3")
    assert figures(run(skein, settings, packets, listed(ring)), "e3")[0] == pytest.approx(wait, abs=0.05)


def test_no_packet_overtakes_the_background_on_a_cold_link_whose_delay_falls(skein):
    ring = Ring([], [(1, 2, 1)], [(0, 5)])
    settings = ring_settings(ring, 200, real_mbps=1)
    settings["events"] = [{"at": "0 s", "until": "1 s", "link": ["r/0/1", "r/0/2"], "delay": "30 ms"}]
    packets = [(sent * MS, "e0", "e5", 60) for sent in (1000, 2000)]
    exact, ahead = (run(skein, settings, packets, background) for background in ({}, listed(ring)))
    held, free = (row["due_ns"] - row["sent_ns"] for row in exact.packets)
    assert held > free + 10 * MS
    dues = [row["due_ns"] for row in exact.packets]
    assert [row["due_ns"] for row in ahead.packets] == pytest.approx(dues, abs=MS / 4)


def test_a_pair_that_a_command_names_is_not_rough_in_its_first_lead(skein):
    ring = RINGS["one"]
    settings = {**ring_settings(ring, 45), "apps": [{"on": "e5", "command": "fetch http://e0:80/file"}]}
    packets = ring_packets(ring, 60, SPAN, seed=1)
    ahead = run(skein, settings, packets, LEAD)
    assert ahead.summary["real"]["rough"] == 0
    assert figures(ahead, "e0") == pytest.approx(figures(run(skein, settings, packets, {}), "e0"), abs=0.3)


def test_summaries_tell_a_light_pair_its_wait_at_a_cold_link(skein):
    settings = ring_settings(RINGS["one"], 30, real_mbps=1, size="64 B")
    # The link is overloaded only while the pair's route is elsewhere.
    settings["isl"]["queue"] = "500 ms"
    settings["traffic"].append({**settings["traffic"][0], "rate": "200 Mbit/s", "stop": "100 ms"})
    settings["events"].append({"at": "0 s", "until": "100 ms", "link": ["r/0/3", "r/0/4"], "down": True})
    packets = [(sent, "e0", "e5", 60) for sent in range(100 * MS, 400 * MS, 7_100_000)]
    exact, ahead = run(skein, settings, packets, {}), run(skein, settings, packets, listed(RINGS["one"]))
    waits = [row["wait_ns"] for row in exact.packets]
    assert max(waits) > 100 * MS
    assert [row["wait_ns"] for row in ahead.packets] == pytest.approx(waits, abs=MS / 4)
    assert ahead.summary["real"]["rough"] == 0


def test_a_short_queue_drops_packets_at_a_moderate_load(skein):
    ring = RINGS["one"]
    settings, packets = ring_settings(ring, 600, real_mbps=10), ring_packets(ring, 5, SPAN, seed=1)
    settings["events"][0] |= {"rate": "1 Gbit/s", "queue": "1500 B"}
    _, loss = figures(run(skein, settings, packets, {}), "e0")
    assert loss > 5
    assert figures(run(skein, settings, packets, listed(ring)), "e0")[1] == pytest.approx(loss, abs=1)


def turns_hot_behind_a_long_queue():
    settings = ring_settings(Ring([], [(0, 5, 1)], [(0, 3), (4, 5)]), 200, real_mbps=10)
    settings["events"] = [
        {"at": "0 s", "link": ["r/0/1", "r/0/2"], "rate": "110 Mbit/s", "queue": "500 ms"},
        {"at": "0 s", "link": ["r/0/2", "r/0/3"], "rate": "100 Mbit/s"},
        *(
            {"at": f"{k} s", "until": f"{k}.5 s", "link": ["r/0/4", "r/0/5"], "rate": "50 Mbit/s"}
            for k in (1, 2)
        ),
    ]
    return settings, [["e0", "e3"], ["e4", "e5"]]


def senders(settings, **keys):
    settings["terminals"] = [
        group | keys if group["name"] == settings["traffic"][0]["from"] else group
        for group in settings["terminals"]
    ]


def outlasts_its_stop(**link):
    settings = ring_settings(RINGS["one"], 300, real_mbps=10, stop="1 s")
    senders(settings, count=100, up_rate="1.5 Mbit/s", **link)
    return settings, [["e0", "e5"]]


def bursts_at_a_short_queue():
    settings = ring_settings(Ring([], [(0, 5, 1)], [(0, 5)]), 800, real_mbps=10)
    settings["isl"] = {"rate": "2 Gbit/s", "queue": "60 kB"}
    senders(settings, count=80, up_rate="50 Mbit/s", up_queue="3 MB")
    settings["events"] = [{"at": "0.2 s", "until": "2 s", "group": "g0", "up_rate": "1 Mbit/s"}]
    return settings, [["e0", "e5"]]


@pytest.mark.parametrize(
    "case",
    [
        pytest.param(turns_hot_behind_a_long_queue(), id="turns-hot"),
        pytest.param(outlasts_its_stop(queue="3 s"), id="long-queues"),
        pytest.param(outlasts_its_stop(access_delay="1 s"), id="long-delay"),
        pytest.param(bursts_at_a_short_queue(), id="short-queue"),
    ],
)
def test_a_pair_meets_load_that_the_forecast_does_not_have_there(skein, case):
    settings, pairs = case
    packets = [(sent, *pairs[-1], 500) for sent in random.Random(1).sample(SPAN, 3000)]
    (row,) = run(skein, settings, packets, {**LEAD, "pairs": pairs}).table("exact_check")
    assert row["exact_lost"] > 60 and row["lost"] == pytest.approx(row["exact_lost"], abs=15)


def test_bursts_wait_for_themselves_at_a_cold_link_as_in_the_exact_model(skein):
    settings = ring_settings(RINGS["one"], 30, size="64 B")
    packets = [(start + 12_000 * k, "e0", "e5", 1500) for start in SPAN[:: 50 * MS] for k in range(10)]
    wait, _ = figures(run(skein, settings, packets, {}), "e0")
    ahead = run(skein, settings, packets, LEAD)
    assert wait > 0.5 and figures(ahead, "e0")[0] == pytest.approx(wait, abs=0.02)
    assert ahead.summary["real"]["rough"] == 0


def test_a_queue_that_an_unlisted_pair_fills_is_rough_until_the_pair_is_learnt(skein):
    ring = RINGS["one"]
    result = run(skein, ring_settings(ring, 45), ring_packets(ring, 60, SPAN, seed=1), LEAD, expect=INEXACT)
    rough = [row for row in result.packets if row["rough"]]
    assert 1000 < len(rough) == result.summary["real"]["rough"]
    assert max(row["sent_ns"] for row in rough) < 900 * MS
    assert result.summary["blame"]["cause"] == "rough"

    assert "It is rough" in skein("explain", result.folder, rough[0]["id"]).stdout
    assert "rough" not in skein("explain", result.folder, result.packets[-1]["id"]).stdout
    again = skein("replay", result.folder, "--json", expect=INEXACT).json()
    assert again["identical"]
    (pair,) = skein("replay", result.folder, "--exact", "--json", expect=None).json()["pairs"]
    assert pair["packets"] == len(result.packets)


@pytest.mark.parametrize(
    "pairs, words",
    [
        ([["e0", "e9"]], "e9"),
        ([["e0"]], "two endpoints"),
        (["e0", "e5"], "two endpoints"),
        ([["e0", "e0"]], "two endpoints"),
    ],
)
def test_pairs_name_two_endpoints_each(skein, pairs, words):
    settings = {**ring_settings(RINGS["one"], 45), "background": {**LEAD, "pairs": pairs}}
    assert words in skein.start_run(settings, "--offline").wait(BAD_INPUT).stderr
