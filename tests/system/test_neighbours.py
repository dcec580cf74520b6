"""What a flow meets follows from its own path, whatever else the run has and however it is run."""

import os
import statistics

import pytest
from support.offline import MS, world

pytestmark = pytest.mark.alone

QUEUE, LOSS, WINDOW = 20 * MS, 0.02, 50 * MS
# Each has a terminal and a server of its own.
FLOWS = {
    "cubic": ({"down_rate": "100 Mbit/s"}, "-C cubic"),
    "bbr": ({"down_rate": "20 Mbit/s", "down_loss": LOSS}, "-C bbr"),
    "udp": ({"down_rate": "10 Mbit/s", "down_loss": LOSS}, "-u -l 1400 -b 12M"),
}
OTHER = {"down_rate": "200 Mbit/s"}
IDLE = {f"other{number}": (OTHER, None) for number in range(4)}
BUSY = {name: (OTHER, "-C cubic") for name in IDLE}


def downloads(flows):
    endpoints, apps = [], []
    for name, (link, options) in flows.items():
        endpoints += [{"name": name, "lat": 47, "lon": 7, **link}, {"name": f"{name}-server", "gateway": "g"}]
        if options:
            client = f"until iperf3 -c {name}-server -R -t 60 {options}; do sleep 0.1; done"
            apps += [{"on": f"{name}-server", "command": "iperf3 -s"}, {"on": name, "command": client}]
    terminal = {"queue": f"{QUEUE} ns"}
    return world(duration="5 s", record={}, terminal=terminal, endpoints=endpoints, apps=apps)


def error_of(row):
    return row["released_ns"] - row["due_ns"] + row["lag_ns"] if row["fate"] == "delivered" else 0


def check_flow(result, name):
    """A stall of the machine changes what TCP does, so rates and waits are those of windows with none."""
    rows = [row for row in result.packets if name in (row["from"], row["to"]) and row["sent_ns"] > 1500 * MS]
    data = [row for row in rows if row["to"] == name]
    assert [row for row in data if row["joined"] and error_of(row) <= MS] == []
    lost = [row["detail"] == "loss" for row in data if row["fate"] != "queue_full"]
    assert sum(one and other for one, other in zip(lost, lost[1:])) <= 8 + 0.1 * sum(lost), name

    stalls = {row["due_ns"] // WINDOW + step for row in rows if error_of(row) > MS for step in (0, 1)}
    segments = [row for row in data if row["fate"] == "delivered" and row["due_ns"] // WINDOW not in stalls]
    is_valid = result.summary["verdict"] == "valid"
    if len(segments) < 2000 and not is_valid:
        return
    acks = [row for row in rows if row["from"] == name and row["sent_ns"] // WINDOW not in stalls]
    wait = statistics.median(row["wait_ns"] for row in segments)
    if name == "udp":
        assert wait == pytest.approx(QUEUE, rel=0.2)
    else:
        assert 0.4 < len(acks) / len(segments) < 0.8, f"{name} acknowledges about every second segment"
    # BBR's queue follows jitter that is far below what the verdict counts.
    if name == "cubic" and is_valid:
        assert 0.3 * QUEUE < wait < 1.1 * QUEUE


def check_flows(skein, others, *options):
    result = skein.run(downloads(FLOWS | others), *options, expect=None)
    for name in FLOWS:
        check_flow(result, name)


@pytest.mark.parametrize("others", [{}, IDLE], ids=["none", "idle"])
def test_with_quiet_neighbours(skein, others):
    check_flows(skein, others)


@pytest.mark.alone(cores=8)
def test_with_busy_neighbours(any_user):
    check_flows(any_user, BUSY)


@pytest.mark.parametrize("option", ["--hosts", "--workers", "--cores"])
def test_however_the_run_is_laid_out(skein, option):
    cores = sorted(os.sched_getaffinity(0))
    half = ",".join(map(str, cores[: (len(cores) + 1) // 2]))
    check_flows(skein, IDLE, option, half if option == "--cores" else 2)
