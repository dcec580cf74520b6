#!/usr/bin/python3
"""Runs full-rate downloads over the `starlink` preset, with skein and the applications on the same few cores.

    taskset -c 0-3 bench/downloads.py build/skein --flows 4 8 --runs 10

Several programs take turns, seed by seed. `thread us` is the time that skein's forwarding threads had work,
for each real packet, and `cores us` is all that the cores did. Packets include acknowledgements.
"""

import argparse
import itertools
import json
import os
import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path
from typing import Any, NamedTuple

from harness import scenario
from harness.table import Table, percent
from harness.trial import environment

START_S = 0.5
IPERF = "iperf3 --client {server} --reverse --time 0"
# Each is a server's command and a user's. QUIC needs Debian's ngtcp2-server and ngtcp2-client.
TRAFFIC = {
    "tcp": ("iperf3 --server", IPERF),
    "quic": (
        "/usr/sbin/gtlsserver --quiet --cc=bbr --max-dyn-length=100G 0.0.0.0 4433 key.pem certificate.pem",
        "gtlsclient --quiet {server} 4433 https://{server}/100000000000",
    ),
    "small": ("iperf3 --server", IPERF + " --udp --length 72 --bitrate {small_bps}"),
}
SMALL_PAYLOAD_BITS = 8 * 72


class Outcome(NamedTuple):
    summary: dict[str, Any]
    threads: int
    cores_s: float
    bytes_down: int = 0
    round_trip_ns: float = 0


def downloads(flows: int, traffic: str, given: argparse.Namespace) -> scenario.Scenario:
    """Without `count`, so that older releases can run it."""
    serve, download = TRAFFIC[traffic]
    small_bps = given.small_per_s * SMALL_PAYLOAD_BITS
    numbers = range(flows)
    return {
        "duration": f"{START_S + given.seconds} s",
        "presets": ["starlink-gen1", "starlink"],
        "endpoint": {"congestion_control": given.congestion_control},
        "gateways": [{"name": "gateway", "lat": 50, "lon": 9}],
        "endpoints": [{"name": f"server-{n}", "gateway": "gateway"} for n in numbers]
        + [{"name": f"user-{n}", "lat": 50, "lon": 8 - n / flows} for n in numbers],
        "apps": [{"on": f"server-{n}", "command": serve} for n in numbers]
        + [
            {
                "on": f"user-{n}",
                "start": f"{START_S} s",
                "command": download.format(server=f"server-{n}", small_bps=small_bps),
            }
            for n in numbers
        ],
    }


def make_certificate(folder: Path) -> None:
    command = "openssl req -x509 -newkey ed25519 -nodes -subj /CN=server -keyout key.pem -out certificate.pem"
    subprocess.run(command.split(), cwd=folder, check=True, capture_output=True)


def own_processes(process: int) -> Iterator[int]:
    """That one, and all of skein's that it has started."""
    yield process
    children = []
    for thread in Path(f"/proc/{process}/task").iterdir():
        with suppress(OSError):  # It has just ended.
            children += (thread / "children").read_text().split()
    for child in children:
        with suppress(OSError):
            if Path(f"/proc/{child}/exe").samefile(f"/proc/{process}/exe"):
                yield from own_processes(int(child))


def idle_seconds(client: int) -> float:
    """Of this process's cores. It counts the time for which skein only kept them from halting."""
    own = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    rows = (line.split() for line in Path("/proc/stat").read_text().splitlines())
    ticks = sum(int(row[4]) + int(row[5]) for row in rows if row[0] in own)
    for process in own_processes(client):
        if Path(f"/proc/{process}/comm").read_text() == "skein-idle\n":
            ticks += sum(map(int, Path(f"/proc/{process}/stat").read_text().split()[13:15]))
    return ticks / os.sysconf("SC_CLK_TCK")


def forwarding_threads(client: int) -> int:
    names = (
        name for process in own_processes(client) for name in Path(f"/proc/{process}/task").glob("*/comm")
    )
    return sum(name.read_text() == "skein-worker\n" for name in names)


def read_packets(result: Path) -> tuple[int, float]:
    """The bytes that reached users, and the sum of the two ways' mean delays as the applications met them."""
    bytes_down, packets, delays_ns = 0, [0, 0], [0, 0]
    with (result / "packets.csv").open() as file:
        names = next(file).rstrip().split(",")
        to, size, fate, sent, released = map(names.index, ("to", "bytes", "fate", "sent_ns", "released_ns"))
        for row in (line.split(",", 11) for line in file):
            if row[fate] != "delivered":
                continue
            is_down = row[to].startswith("user")
            bytes_down += is_down * int(row[size])
            packets[is_down] += 1
            delays_ns[is_down] += int(row[released]) - int(row[sent])
    return bytes_down, sum(total / max(count, 1) for total, count in zip(delays_ns, packets))


def run(program: Path, file: Path, given: argparse.Namespace) -> Outcome:
    options = ["--cores", given.cores] if given.cores else []
    options += [f"--set={setting}" for setting in given.set]
    with tempfile.TemporaryDirectory() as folder:
        result = Path(folder) / "result"
        options += ["--out", str(result)] if given.tables else []
        with subprocess.Popen(
            [program.resolve(), "run", file, "--json", *options],
            env=environment(Path(folder)),
            stdout=subprocess.PIPE,
            stderr=subprocess.PIPE,
            text=True,
        ) as client:
            if not any("has started" in line for line in client.stderr or ()):
                raise SystemExit(f"{program} did not start {file}")
            time.sleep(START_S)
            began, idle_s = time.monotonic(), idle_seconds(client.pid)
            time.sleep(max(given.seconds - START_S, 0))  # Until just before the processes end.
            idle_cores = (idle_seconds(client.pid) - idle_s) / (time.monotonic() - began)
            cores_s = (len(os.sched_getaffinity(0)) - idle_cores) * given.seconds
            threads = forwarding_threads(client.pid)
            summary = json.loads(client.communicate()[0])
        return Outcome(summary, threads, cores_s, *(read_packets(result) if given.tables else (0, 0)))


def figures(got: Outcome, seconds: float) -> list[object]:
    summary = got.summary
    real, waits = summary["real"], summary["hosts"][0]["waits"]
    packets = real["delivered"]
    thread_s = got.threads * waits["mean_load"] * waits["span_ns"] / 1e9
    verdict = summary["verdict"] + (f": {summary['blame']['cause']}" if summary["blame"] else "")
    return [
        f"{8e-6 * got.bytes_down / seconds:.0f}" if got.bytes_down else "-",
        f"{got.round_trip_ns / 1e6:.1f}" if got.round_trip_ns else "-",
        f"{packets / 1e3 / seconds:.0f}",
        f"{real['joined'] / packets:.0%}",
        got.threads,
        *(f"{1e6 * each / packets:.1f}" for each in (thread_s, got.cores_s)),
        percent(real["late"], packets),
        real["error_p99_ns"] // 1000,
        f"{waits['stolen_ns'] / 1e9:.1f}",
        "failed" if any(app["failed"] for app in summary["apps"]) else verdict,
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("programs", type=Path, nargs="+")
    parser.add_argument("--flows", type=int, nargs="+", default=[8])
    parser.add_argument("--traffic", choices=TRAFFIC, nargs="+", default=["tcp"])
    parser.add_argument("--small-per-s", type=int, default=15_000, help="100 B datagrams in a `small` flow")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--first-seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=10)
    parser.add_argument("--congestion-control", default="bbr", help="of TCP")
    parser.add_argument("--tables", action="store_true", help="read packets.csv for rates and round trips")
    parser.add_argument("--cores", help="as for skein run")
    parser.add_argument("--set", action="append", default=[], help="likewise")
    given = parser.parse_args()
    table = Table(
        *("skein", "traffic", "flows", "seed", "Mbit/s", "trip ms", "k/s ", "joined", "threads"),
        *("thread us", "cores us", "late    ", "p99 us", "stolen s", "verdict"),
    )
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        if "quic" in given.traffic:
            make_certificate(folder)
        seeds = range(given.first_seed, given.first_seed + given.runs)
        for traffic, flows, seed in itertools.product(given.traffic, given.flows, seeds):
            file = scenario.write(
                {"seed": seed, **downloads(flows, traffic, given)}, folder / "downloads.toml"
            )
            for number, program in enumerate(given.programs):
                table.add(number, traffic, flows, seed, *figures(run(program, file, given), given.seconds))


if __name__ == "__main__":
    main()
