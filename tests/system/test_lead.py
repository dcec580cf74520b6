"""A lead's hot and cold buckets against the exact model, and what a result says when they fall short."""

import csv
import random
import statistics

import pytest
from harness.lead_cases import MS, RINGS, ring_packets, ring_settings
from support.program import BAD_INPUT, LATE, VALID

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


# With the far load, the front has no room to carry copies to their ends before each slot ends.
@pytest.mark.parametrize("far_mbps", [0.01, 400])
def test_queues_that_real_load_fills_pass_through_handovers_as_in_the_exact_model(skein, far_mbps):
    places = {"w": (40, -5), "e": (45, 35), "x": (-40, 150), "y": (-40, -90)}
    flows = [("w", "e", 45, 300), ("e", "gateway", 45, 300), ("x", "y", far_mbps, 64)]
    link = {"rate": "50 Mbit/s", "queue": "20 ms"}
    shell = {"name": "s", "altitude": "1000 km", "inclination": 53, "planes": 16, "per_plane": 16}
    settings = {
        "time": {"dilation": 150, "epoch": "20 ms"},
        "handover": {"slot": "45 s"},
        "shells": [{**shell, "phasing": 1}],
        "isl": link,
        "gateway": {**link, "antennas": 1},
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
                "from": f"at-{a}",
                "to": f"at-{b}" if b in places else b,
                "rate": f"{mbps} Mbit/s",
                "size": f"{size} B",
            }
            for a, b, mbps, size in flows
        ],
    }
    draw = random.Random(1)
    packets = [(sent, a, b, 500) for a, b in ("we", "ev") for sent in draw.sample(SPAN, 7000)]
    exact = run(skein, settings, packets, {})
    ahead = run(skein, settings, packets, {**LEAD, "pairs": [["w", "e"], ["e", "v"], ["x", "y"]]})
    for sender in "we":
        wait, loss = figures(exact, sender)
        assert wait > 5
        assert figures(ahead, sender) == (pytest.approx(wait, abs=0.15), pytest.approx(loss, abs=1))


def test_a_short_queue_drops_packets_at_a_moderate_load(skein):
    ring = RINGS["one"]
    settings, packets = ring_settings(ring, 600, real_mbps=10), ring_packets(ring, 5, SPAN, seed=1)
    settings["events"][0] |= {"rate": "1 Gbit/s", "queue": "1500 B"}
    _, loss = figures(run(skein, settings, packets, {}), "e0")
    assert loss > 5
    assert figures(run(skein, settings, packets, listed(ring)), "e0")[1] == pytest.approx(loss, abs=1)


def test_bursts_wait_for_themselves_at_a_cold_link_as_in_the_exact_model(skein):
    settings = ring_settings(RINGS["one"], 30, size="64 B")
    packets = [(start + 12_000 * k, "e0", "e5", 1500) for start in SPAN[:: 50 * MS] for k in range(10)]
    wait, _ = figures(run(skein, settings, packets, {}), "e0")
    ahead = run(skein, settings, packets, LEAD)
    assert wait > 0.5 and figures(ahead, "e0")[0] == pytest.approx(wait, abs=0.02)
    assert ahead.summary["real"]["rough"] == 0


def test_a_queue_that_an_unlisted_pair_fills_is_rough_until_the_pair_is_learnt(skein):
    ring = RINGS["one"]
    result = run(skein, ring_settings(ring, 45), ring_packets(ring, 60, SPAN, seed=1), LEAD, expect=LATE)
    rough = [row for row in result.packets if row["rough"]]
    assert 1000 < len(rough) == result.summary["real"]["rough"]
    assert max(row["sent_ns"] for row in rough) < 900 * MS
    (reason,) = result.summary["reasons"]
    assert reason.startswith(f"{len(rough)} of {len(result.packets)} packets from e0 to e5 were rough")
    assert result.summary["blame"]["cause"] == "rough"
    assert "background.pairs" in result.summary["blame"]["text"]

    assert "It is rough" in skein("explain", result.folder, rough[0]["id"]).stdout
    assert "rough" not in skein("explain", result.folder, result.packets[-1]["id"]).stdout
    again = skein("replay", result.folder, "--json", expect=LATE).json()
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
