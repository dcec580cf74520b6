"""A sample of the synthetic load gives real packets what the whole load does."""

import math
import random
import statistics

import pytest
from support.offline import MS, Packet, as_run, estimate, send, world
from support.program import BAD_INPUT, FINISHED

RATE = 400e6  # Of the one satellite that everything passes.


def busy_satellite(load, size=250, sample=1, **more):
    """Synthetic packets come to it as a Poisson stream, and no other bucket holds any up.

    No pair is listed, so they stay lumps there.
    """
    fast = {"rate": "1 Tbit/s"}
    settings = {
        "satellite": {"rate": f"{RATE} bit/s", "queue": "20 ms"},
        "isl": fast,
        "gateway": fast | {"antennas": 1},
        "terminal": {"up_rate": "100 Gbit/s", "down_rate": "100 Gbit/s"},
        "terminals": [{"name": "homes", "count": 50, "lat": 48, "lon": 8, "radius": "1 km"}],
        "traffic": [{"from": "gateway", "to": "homes", "rate": f"{load * RATE} bit/s", "size": f"{size} B"}],
        "background": {"sample": sample, "pairs": []},
        "record": {},
    }
    return world({"lat": 48, "lon": 8}, **settings | more)


def probes(seconds, count=3000):
    draw = random.Random(71)
    return [
        Packet(draw.randrange(100 * MS, round(seconds * 1e9) - 10 * MS), "v", "a", 40) for _ in range(count)
    ]


def mean_wait_s(result):
    return statistics.fmean(row["wait_ns"] for row in result.packets if row["fate"] == "delivered") / 1e9


def loss(counts):
    return counts["queue_full"] / counts["offered"]


@pytest.mark.parametrize("load, size, sample", [(0.9, 250, 0.05), (0.95, 100, 0.02), (0.8, 1500, 0.3)])
def test_near_saturation_a_wait_is_that_of_an_md1_queue_of_lumps(skein, load, size, sample):
    """Less what was sent in idle time. Below one lump, P(backlog <= x) = (1 - load) e^(rate x)."""
    settings = busy_satellite(load, size, sample, duration="60 s")
    own = 8 * size / RATE
    lump = own / sample
    spared = lump - own - (1 - load) * math.expm1(load / lump * (lump - own)) * lump / load
    expected = load * lump / (2 * (1 - load)) - spared
    probes_own = 8 * 40 / RATE
    result = send(skein, settings, probes(60), expect=FINISHED)
    assert mean_wait_s(result) - probes_own == pytest.approx(expected, rel=0.15)
    (pair,) = result.summary["exact_check"]["worst"]
    assert pair["packets"] == len(result.packets)
    assert pair["delay_off_ns"] / 1e9 == pytest.approx(expected - load * own / (2 * (1 - load)), rel=0.35)

    (path,) = [
        p
        for p in skein("check", skein.write(settings), "--json", "--offline", "--unchecked").json()["paths"]
        if p["to"] == "a"
    ]
    assert path["lump_wait_ns"] / 1e9 == pytest.approx(expected - load * own / (2 * (1 - load)), rel=0.05)


def test_a_sampled_packet_takes_only_its_own_time_on_idle_links(skein):
    settings = busy_satellite(0.01, 1500, terminal={"up_rate": "100 Gbit/s", "down_rate": "40 Mbit/s"})
    whole, sampled = (estimate(skein, settings, "--sample", k).summary["synthetic"] for k in (1, 0.3))
    # A lump would add 0.77 ms.
    assert sampled["mean_delay_ns"] == pytest.approx(whole["mean_delay_ns"], abs=20_000)


@pytest.mark.parametrize("size, sample", [(250, 0.05), (4000, 0.8)])
def test_an_overload_loses_and_delays_as_much_as_the_whole_load(skein, size, sample):
    whole, sampled = (
        send(skein, busy_satellite(1.25, size, k, duration="4 s"), probes(4), checked=k == 1)
        for k in (1, sample)
    )
    assert loss(sampled.summary["real"]) == pytest.approx(0.2, abs=0.03)
    assert loss(sampled.summary["synthetic"]) == pytest.approx(loss(whole.summary["synthetic"]), abs=0.01)
    assert mean_wait_s(sampled) == pytest.approx(mean_wait_s(whole), abs=0.0005)
    offered = [result.summary["synthetic"]["offered"] for result in (whole, sampled)]
    assert offered[1] == pytest.approx(sample * offered[0], rel=0.02)


def test_uplinks_let_no_more_into_the_sky_and_loads_show_all_of_it(skein):
    """Each home sends three times what its uplink takes."""
    traffic = [{"from": "homes", "to": "gateway", "rate": "600 Mbit/s", "size": "40 B"}]
    terminal = {"up_rate": "4 Mbit/s", "down_rate": "4 Mbit/s"}
    settings = busy_satellite(0, traffic=traffic, terminal=terminal, record={"loads": True})
    whole, sampled = (estimate(skein, settings, "--sample", k) for k in (1, 0.09))
    for table in "loads", "nodes":
        for column in "packets", "bytes":
            sums = [sum(row[column] for row in result.table(table)) for result in (whole, sampled)]
            assert sums[1] == pytest.approx(sums[0], rel=0.02)
    # They would send longer lumps in step, which makes queues in the sky.
    assert "uplinks" in skein("check", skein.write(settings), "--sample", 0.02, expect=BAD_INPUT).stderr


def test_a_sampled_result_says_so_and_replays_to_the_nanosecond_on_any_hosts(skein):
    settings = busy_satellite(1.1, sample=0.05)
    alone, split = (
        send(skein, settings, probes(1.6, 300), hosts, workers, FINISHED)
        for hosts, workers in [(1, 1), (3, 2)]
    )
    assert as_run(alone) == as_run(split)
    assert alone.table("exact_check") == split.table("exact_check")
    assert [row["due_ns"] for row in alone.packets] == [row["due_ns"] for row in split.packets]
    assert [alone.summary[key] for key in ("background", "exact", "repeatable")] == [
        {"sample": 0.05},
        False,
        True,
    ]
    assert skein("replay", alone.folder, "--json", expect=FINISHED).json()["identical"]
    options = "--offline", "--unchecked", "--sample", 0.1
    assert "unchecked (sample 0.1)" in skein("run", skein.write(settings), *options, expect=FINISHED).stdout


@pytest.mark.parametrize("command", [["check"], ["run"], ["sweep", "--out", "study"]])
def test_too_small_a_sample_is_refused_with_the_least(skein, command):
    words = [skein.folder / word if word == "study" else word for word in command]
    refusal = skein(*words, skein.write(busy_satellite(0.5)), "--sample", 0.04, expect=BAD_INPUT)
    assert "the least sample is 0.05" in refusal.stderr


def test_a_file_may_have_pairs_and_hot_but_leave_the_sample_to_the_command(skein):
    settings = busy_satellite(0.5)
    pair = [each["name"] for each in settings["endpoints"][:2]]
    ready = skein.write(settings | {"background": {"pairs": [pair], "hot": "40 %"}})
    plain = skein.write(settings | {"background": {}})

    def synthetic(file, *options):
        return estimate(skein, file, *options).summary["synthetic"]

    whole = synthetic(plain)
    assert synthetic(ready) == whole
    # The pair passes the busy satellite, so every flow runs whole.
    assert synthetic(ready, "--sample", 0.1)["offered"] == whole["offered"]
