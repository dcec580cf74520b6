"""A member of a cell follows its trace step by step."""

import random
import statistics

import pytest
from support.offline import MS, send, stream, world
from support.scenario import to_toml


def cell_of(members, mbps, **more):
    rates = dict.fromkeys(("up_rate", "down_rate"), f"{mbps} Mbit/s")
    return [{"members": members, "neighbours": 0, **rates, **more}]


def with_traced(count, queue, own, mbps, **cell):
    others = [{"name": f"s{n}", "lat": 47, "lon": 7, "trace": "t.csv", "queue": queue} for n in range(count)]
    settings = world(own, cells=cell_of(["a", *(other["name"] for other in others)], mbps, **cell))
    settings["endpoints"] += others
    return settings


def three_downloads():
    packets = [(time + n, "v", f"s{n}", 1200) for n in range(3) for time in range(0, 500 * MS, MS // 2)]
    return with_traced(3, "1000 packets", {}, 20), packets


def small_packets():
    settings = world(
        {"trace": "t.csv", "queue": "30 kB"},
        cells=cell_of("a", 20, neighbours=1),
        traffic=[{"cell": "a", "busy": "300 %", "size": "1500 B", "stop": "1 s"}],
    )
    return settings, [(time, "v", "a", 100) for time in range(0, 800 * MS, MS // 5)]


def beside_slow_ones():
    own = {"down_rate": "10 Mbit/s", "queue": "100 packets"}
    downloads = [(time + n, "v", f"s{n}", 1200) for n in range(16) for time in range(0, 700 * MS, 5 * MS)]
    frames = [(501 * MS + n * MS * 2 // 5, "v", "a", 1200) for n in range(40)]
    return with_traced(16, "100 packets", own, 50, sharing="fifo"), downloads + frames


@pytest.mark.parametrize(
    "case, mbps, later_mbps",
    [(three_downloads, 30, 0.1), (small_packets, 5, 0.1), (beside_slow_ones, 0.5, 100)],
)
def test_a_traces_later_rows_change_nothing_in_a_cell(skein, case, mbps, later_mbps):
    def outcome(later):
        (skein.folder / "t.csv").write_text(f"time_s,rate_mbps\n0,{mbps}\n5,{later}\n100,{later}\n")
        result = send(skein, *case())
        packets = [(row["fate"], row["due_ns"]) for row in result.table("packets")]
        return packets, [row["down_queue_ns"] for row in result.table("links")]

    assert outcome(later_mbps) == outcome(mbps)


@pytest.mark.parametrize("size", [1499, 1500])
@pytest.mark.parametrize("every_ms", [12, 20, 48])
def test_a_packet_that_uses_up_a_mahimahi_line_leaves_with_it(skein, every_ms, size):
    (skein.folder / "up.txt").write_text(f"{every_ms}\n")

    def departures(**cells):
        packets = [(time, "a", "v", size) for time in range(3 * MS, 1400 * MS, 211 * MS)]
        hops = send(skein, world({"trace": {"up": "up.txt"}}, **cells), packets).table("hops")
        return [hop["left_ns"] for hop in hops if hop["from"] == "a"]

    alone = departures()
    assert len(alone) == 7
    assert departures(cells=cell_of("a", 10_000)) == pytest.approx(alone, abs=3000)


def mahimahi(skein, lines):
    (skein.folder / "lines.txt").write_text("".join(f"{line}\n" for line in lines))
    return {"up": "lines.txt", "down": "lines.txt"}


def table(skein, rows):
    (skein.folder / "t.csv").write_text("time_ms,rate_mbps\n" + "".join(f"{a},{b}\n" for a, b in rows))
    return "t.csv"


TRACES = {
    "bursts": (mahimahi, [10] * 10, 30),
    "single lines": (mahimahi, [4], 5),
    "pairs": (mahimahi, [25] * 2, 2),
    "a busy cell": (mahimahi, [1, 1, 1, 3], 4),
    "random": (mahimahi, sorted(random.Random(1).choices(range(7, 1600, 7), k=1500)), 20),
    "steps": (table, [(ms, 2 if ms % 80 else 100) for ms in range(0, 1700, 40)], 15),
    "gaps": (table, [(ms, 0 if ms % 60 else 100) for ms in range(0, 1700, 30)], 20),
}


@pytest.mark.parametrize("name", TRACES)
@pytest.mark.parametrize("way, ends", [("up", "av"), ("down", "va")])
def test_links_gives_the_rate_that_a_trace_gets_in_an_idle_cell(skein, name, way, ends):
    write, rows, mbps = TRACES[name]
    settings = world(
        {"trace": write(skein, rows), "queue": "5000 packets"},
        time={"dilation": 0, "epoch": "100 ms"},
        cells=cell_of("a", mbps, queue="20 s"),
    )
    result = send(skein, settings, [(time, *ends, 1500) for time in range(0, 1200 * MS, MS // 2)])
    left = [hop["left_ns"] for hop in result.table("hops") if "a" in (hop["from"], hop["to"])]
    carried_bps = sum(12_000 for time in left if 200 * MS < time <= 1200 * MS)
    stated = [row[f"{way}_bps"] for row in result.table("links") if row["endpoint"] == "a"]
    assert statistics.mean(stated[2:12]) == pytest.approx(carried_bps, rel=0.02)
    if name == "bursts":
        assert max(stated[2:12]) <= 1.1 * carried_bps


def wandering(seed):
    draw = random.Random(seed)
    return [(ms, draw.choice([0, *[3, 8, 25, 40] * 5])) for ms in range(0, 1700, 10)]


@pytest.mark.parametrize("burst, epoch_ms", [("1 kB", 20), ("8 kB", 20), ("60 kB", 20), ("8 kB", 100)])
@pytest.mark.parametrize(
    "write, rows, mbps",
    [
        TRACES["a busy cell"],
        TRACES["steps"],
        TRACES["gaps"],
        (table, wandering(1), 20),
        (table, [(0, 50), (450, 14), (1100, 2)], 15),
    ],
)
def test_links_and_path_count_what_a_burst_adds_to_a_trace_in_a_cell(
    skein, write, rows, mbps, burst, epoch_ms
):
    """The link earns tokens while the cell holds it back, and spends them when the trace dips."""
    settings = world(
        {"trace": write(skein, rows), "queue": "5000 packets", "burst": burst},
        time={"dilation": 0, "epoch": f"{epoch_ms} ms"},
        cells=cell_of("a", mbps, queue="20 s"),
    )
    result = send(skein, settings, stream("a", "v", every=MS // 2, until=1400 * MS, bytes=1500))
    carried = sum(
        400 * MS < hop["left_ns"] <= 1400 * MS for hop in result.table("hops") if hop["from"] == "a"
    )
    stated = [row["up_bps"] for row in result.table("links") if row["endpoint"] == "a"]
    assert statistics.mean(stated[400 // epoch_ms : 1400 // epoch_ms]) / 12_000 == pytest.approx(
        carried, rel=0.02
    )
    lines = skein("path", skein.write(settings), "a", "v", "--format", "mahimahi").stdout.split()
    assert sum(400 < int(line) <= 1400 for line in lines) == pytest.approx(carried, rel=0.02)


def test_a_trace_just_below_its_cell_is_not_given_the_cells_rate_in_short_epochs(skein):
    settings = world(
        {"trace": table(skein, [(0, 50), (450, 14)]), "trace_end": "hold", "burst": "8 kB"},
        time={"dilation": 0, "epoch": "5 ms"},
        cells=cell_of("a", 15),
    )
    links = skein.run(settings, "--offline").table("links")
    stated = [row["up_bps"] for row in links if row["endpoint"] == "a"]
    assert statistics.mean(stated[120:]) == pytest.approx(14e6, rel=0.02)


def test_path_gives_the_rate_that_bursts_get_in_a_cell(skein):
    settings = world({"trace": mahimahi(skein, [10] * 10)}, cells=cell_of("a", 30))
    (skein.folder / "bursts.toml").write_text(to_toml(settings))
    rows = skein("path", "bursts.toml", "a", "v", "--format", "rate").stdout.splitlines()
    assert {row.split(",")[-1] for row in rows[2:]} == {"4800000"}
    lines = skein("path", "bursts.toml", "a", "v", "--format", "mahimahi").stdout.split()
    assert sum(100 < int(line) <= 1100 for line in lines) == pytest.approx(400, abs=1)


@pytest.mark.parametrize("epoch_ms", [1, 5])
@pytest.mark.parametrize("burst", ["0 B", "8 kB"])
@pytest.mark.parametrize("name", ["a busy cell", "steps", "gaps"])
def test_epochs_of_a_packet_or_less_add_up_to_what_the_link_carries(skein, name, burst, epoch_ms):
    write, rows, mbps = TRACES[name]
    settings = world(
        {"trace": write(skein, rows), "queue": "5000 packets", "burst": burst},
        time={"dilation": 0, "epoch": f"{epoch_ms} ms"},
        cells=cell_of("a", mbps, queue="20 s"),
    )
    result = send(skein, settings, stream("a", "v", every=MS // 2, until=1400 * MS, bytes=1500))
    left = [hop["left_ns"] for hop in result.table("hops") if hop["from"] == "a"]
    stated = [row["up_bps"] for row in result.table("links") if row["endpoint"] == "a"]
    packets = statistics.mean(stated[400 // epoch_ms : 1400 // epoch_ms]) / 12_000
    assert packets == pytest.approx(sum(400 * MS < time <= 1400 * MS for time in left), rel=0.01)
