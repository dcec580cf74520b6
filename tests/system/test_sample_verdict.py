"""A sampled run is within 0.5 ms and 1 point of the whole load, or else its verdict is `late`."""

import csv
import random
import statistics

import pytest
from support.offline import MS, Packet, send, stream
from support.program import LATE, VALID
from test_background_limits import LINK, ring
from test_sample import busy_satellite

FAST = {"duration": "3 s", "isl": {"rate": "1 Gbit/s"}}
BURSTS = [Packet(at + 10_000 * n, "e0", "e5") for at in range(0, 3000 * MS, 20 * MS) for n in range(20)]
CALL = stream("e0", "e5", 3_141_593, 3000 * MS, bytes=100)


def lumps(sample):
    """With no pair listed, no flow runs whole."""
    return {"sample": sample, "pairs": []}


def loss(counts):
    return counts["queue_full"] / counts["offered"]


def mean_wait_ns(result):
    return statistics.fmean(row["wait_ns"] for row in result.packets if row["fate"] == "delivered")


def estimate(result, name="e0 > e5"):
    (found,) = [each for each in result.summary["lumps"] if each["of"] == name]
    return found


def five_links(mbps, **settings):
    places = [{"name": f"g{n}", "count": 20, "lat": 0, "lon": 15 * k} for n, k in ((1, 0), (2, 5))]
    return ring(mbps, terminals=places, duration="3 s", **settings)


@pytest.mark.parametrize(
    "settings, sample, packets",
    [
        (ring(1050, **FAST), 0.025, BURSTS),
        (ring(800, **FAST), 0.025, stream("e0", "e5", 33_331, 3000 * MS)),
    ],
    ids=["bursts", "paced"],
)
def test_a_run_is_late_if_lumps_share_out_a_full_queues_loss_wrongly(skein, settings, sample, packets):
    whole = send(skein, settings, packets)
    sampled = send(skein, settings | {"background": lumps(sample)}, packets, expect=LATE)
    assert abs(loss(sampled.summary["real"]) - loss(whole.summary["real"])) > 0.01
    assert estimate(sampled)["loss"] > 0.01
    assert sampled.summary["blame"]["cause"] == "lumps"
    assert "lumps" not in whole.summary


def in_tandem(skein, mbps, sample, **options):
    """Whole and sampled: a Poisson flow shares a link with 500 Mbit/s, and then `mbps` more join."""
    draw = random.Random(1)
    packets = [Packet(draw.randrange(3000 * MS), "e0", "e5", 1500) for _ in range(7500)]
    groups = [{"name": f"g{k}", "count": 20, "lat": 0, "lon": 15 * k} for k in (0, 1, 4, 5)]
    traffic = [
        {"from": sender, "to": to, "rate": f"{rate} Mbit/s", "size": "1200 B"}
        for sender, to, rate in (("g0", "g5", 500), ("g1", "g4", mbps))
    ]
    settings = ring(0, terminals=groups, traffic=traffic, **FAST)
    whole = send(skein, settings, packets)
    return whole, send(skein, settings | {"background": lumps(sample)}, packets, **options)


@pytest.mark.parametrize("mbps, sample", [(700, 0.1), (540, 0.3)])
def test_a_run_is_late_if_a_pair_loses_much_among_lumps(skein, mbps, sample):
    whole, sampled = in_tandem(skein, mbps, sample, expect=LATE)
    assert loss(sampled.summary["real"]) - loss(whole.summary["real"]) > 0.01
    assert estimate(sampled)["loss"] > 0.01


@pytest.mark.parametrize("mbps, status", [(50, 0), (95, LATE)])
def test_a_run_knows_what_lumps_add_to_the_wait_along_five_links(skein, mbps, status):
    whole = send(skein, five_links(mbps), CALL)
    sampled = send(skein, five_links(mbps, background=lumps(0.2)), CALL, expect=status)
    off = mean_wait_ns(sampled) - mean_wait_ns(whole)
    assert estimate(sampled)["packets"] == len(CALL)
    assert (off > MS / 2) == (status == LATE)
    assert estimate(sampled)["wait_ns"] == pytest.approx(off, rel=0.35, abs=MS / 10)


def test_a_run_is_late_if_chance_has_moved_a_long_queue(skein):
    """On average lumps change little there, but in any one run they do."""
    settings = ring(0, duration="1.5 s", isl={"rate": "1 Gbit/s", "queue": "200 ms"})
    settings["traffic"][0] |= {"rate": "2.5 Gbit/s", "size": "1200 B", "start": "1 s", "stop": "1.06 s"}
    packets = stream("e0", "e5", MS // 10, 1100 * MS, bytes=100)[10_000:]
    offs = []
    for seed in 1, 2, 3:
        settings["seed"] = seed
        sampled = send(skein, settings | {"background": lumps(0.1)}, packets, expect=LATE)
        offs.append(abs(mean_wait_ns(sampled) - mean_wait_ns(send(skein, settings, packets))))
    assert MS / 2 < max(offs) < 3 * estimate(sampled)["wait_ns"]


def test_the_sampled_packets_own_delay_is_judged_too(skein):
    result = skein.run(five_links(96, background=lumps(0.2)), "--offline", expect=LATE)
    whole = skein.run(five_links(96), "--offline").summary["synthetic"]
    off = result.summary["synthetic"]["rough_delay_ns"] - whole["mean_delay_ns"]
    assert estimate(result, "sampled")["wait_ns"] == pytest.approx(off, rel=0.35)


def test_two_events_that_shorten_a_queue_together_make_the_run_late(skein):
    """As live ones, which are not judged together beforehand."""
    changes = [
        {"known": "100 ms", "by": "test", "at": "1 s", "link": LINK, "rate": "100 Mbit/s"},
        {"known": "100 ms", "by": "test", "at": "1 s", "link": LINK, "queue": "400 us"},
    ]
    settings = ring(90, duration="3 s", isl={"rate": "10 Gbit/s"}, changes=changes)
    sampled = send(skein, settings | {"background": lumps(0.25)}, CALL, expect=LATE)
    off = loss(sampled.summary["real"]) - loss(send(skein, settings, CALL).summary["real"])
    assert off > 0.01
    # It is a bound, and here nine times the error: a packet near the top is in doubt by the lumps' share of
    # the variance, 1 - K. Two deviations reach down to a quarter of so short a queue.
    near_top = [row["fate"] != "delivered" or row["wait_ns"] > MS / 10 for row in sampled.packets]
    assert off < estimate(sampled)["loss"] == pytest.approx(0.75 * statistics.fmean(near_top), rel=0.1)


def beside_users(mbps, users):
    settings = ring(mbps, duration="3 s", background={"sample": 0.25})
    settings["terminals"] += [{"name": f"u{k}", "count": 10, "lat": 0, "lon": 15 * k} for k in (0, 5)]
    settings["traffic"] += [{"from": "u0", "to": "u5", **users}]
    return settings


def test_users_that_back_off_are_judged_like_real_packets(skein):
    result = skein.run(beside_users(90, {"model": "bulk"}), "--offline", expect=LATE)
    found = estimate(result, "traffic.1")
    assert found["wait_ns"] > MS / 2 or found["loss"] > 0.01


@pytest.mark.parametrize("ends", [["v", "a"], ["a", "v"]])
def test_each_packet_of_an_entry_that_runs_whole_is_counted_once(skein, ends):
    settings = busy_satellite(0.5, sample=0.05)
    alone = skein.run(settings, "--offline").summary["synthetic"]["offered"]
    settings["traffic"] += [{"along": ends, "busy": "5 %"}]
    result = skein.run(settings, "--offline")
    whole = result.summary["synthetic"]["offered"] - alone
    assert estimate(result, "traffic.1")["packets"] == pytest.approx(whole, rel=0.01)


def test_a_partial_sample_gives_no_share_lost(skein):
    settings = beside_users(1, {"model": "bulk"})
    out = skein.folder / "study"
    printed = skein(
        "sweep", skein.write(settings), "--offline", "--vary", "background.sample=1,0.25", "--out", out
    )
    with (out / "sweep.csv").open() as file:
        whole, sampled = csv.DictReader(file)
    assert int(whole["synthetic_queue_full"]) > 0
    assert sampled["synthetic_queue_full"] == sampled["synthetic_delivered"] == ""
    assert printed.stdout.count(" % ") == 1
    assert "delivered" not in skein("run", skein.write(settings), "--offline").stdout


def assert_gives_no_share(skein, settings, *options):
    file, out = skein.write(settings), skein.folder / "study"
    printed = skein("sweep", file, "--offline", "--out", out, *options).stdout
    with (out / "sweep.csv").open() as table:
        (row,) = csv.DictReader(table)
    assert row["verdict"] == "valid" and int(row["synthetic_offered"]) > 0
    assert row["synthetic_delivered"] == row["synthetic_queue_full"] == row["synthetic_mean_delay_ns"] == ""
    assert " % " not in printed
    assert "delivered" not in skein("run", file, "--offline", *options).stdout


def test_a_sample_of_too_few_packets_gives_no_share_lost(skein):
    settings = ring(1, events=[{"at": "0 s", "link": LINK, "loss": "30 %"}], **FAST)
    whole = skein.run(settings, "--offline").summary["synthetic"]
    settings["background"] = {"sample": 0.1}
    sampled = skein.run(settings, "--offline", expect=VALID).summary["synthetic"]
    assert abs(sampled["no_link"] / sampled["offered"] - whole["no_link"] / whole["offered"]) > 0.01
    assert sampled["queue_full"] == 0 and sampled["unsure"] and sampled["mean_delay_ns"] is None
    assert_gives_no_share(skein, settings)


@pytest.mark.parametrize("load", [0.9, 1.25])
def test_a_large_sample_gives_its_share_lost_only_if_queues_drop_few(skein, load):
    settings = busy_satellite(load, 100, 0.25, duration="2 s")
    sampled = skein.run(settings, "--offline", expect=VALID).summary["synthetic"]
    assert sampled["offered"] > 200_000
    assert ("unsure" in sampled) == (sampled["mean_delay_ns"] is None) == (load > 1)


@pytest.mark.parametrize("delay, is_given", [("1 ms", True), ("1 s", False)])
def test_a_sample_gives_its_mean_delay_only_if_the_delays_spread_little_enough(skein, delay, is_given):
    """Half of the packets cross a link with that delay."""
    groups = [{"name": f"g{k}", "count": 20, "lat": 0, "lon": 15 * k} for k in (0, 2, 5)]
    traffic = [{"from": "g0", "to": to, "rate": "100 Mbit/s", "size": "100 B"} for to in ("g2", "g5")]
    events = [{"at": "0 s", "link": ["r/0/3", "r/0/4"], "delay": delay}]
    settings = ring(0, terminals=groups, traffic=traffic, events=events, **FAST)
    whole, sampled = (skein.run(settings, "--offline", "--sample", k).summary["synthetic"] for k in (1, 0.25))
    assert "unsure" not in sampled and loss(sampled) == loss(whole) == 0
    expected = pytest.approx(whole["mean_delay_ns"], abs=MS / 2) if is_given else None
    assert sampled["mean_delay_ns"] == expected
