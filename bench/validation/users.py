#!/usr/bin/python3
"""Runs each case twice, with Linux's own TCP and with synthetic users, and prints their figures side by side.

A run with real TCP takes 40 s and under half a core.
Each run is added to RUNS, a file of JSON lines, and is not run again.
"""

import argparse
import csv
import dataclasses
import json
import random
import re
import statistics
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

PROGRAM = f"python3 {Path(__file__).resolve().with_name('tcp_user.py')}"
PROBE = """python3 -c "
import random, socket, time
out, address = socket.socket(type=socket.SOCK_DGRAM), (socket.gethostbyname('{}'), 9)
while True: out.sendto(bytes(32), address); time.sleep(random.expovariate(100))"
"""
PAYLOAD_MBIT = 1448 * 8e-6


@dataclasses.dataclass
class Case:
    neck: str  # A cell that is "fifo" or "fair", a "gateway" or an "isl".
    mbps: int
    queue_ms: int
    users: int
    ground_ms: tuple[float, ...] = (10,)  # Users are dealt among servers that are so far away.
    up: bool = False
    loss: float = 0
    rival: str = ""  # The congestion control of one real flow beside them.
    web: tuple[int, float] | None = None  # Each object's bytes, and the mean time to think.
    control: str = "reno"
    span_s: tuple[int, int] = (8, 39)  # What is measured.
    handover: dict[str, Any] = dataclasses.field(default_factory=dict)


CASES = {
    "10 Mbit/s": Case("fifo", 10, 60, 4),
    "100 Mbit/s": Case("gateway", 100, 25, 8),
    "short queue": Case("gateway", 30, 10, 3, (30,)),
    "mixed round trips": Case("gateway", 30, 50, 8, (3, 50)),
    "laser link": Case("isl", 25, 50, 5),
    "uploads": Case("fifo", 12, 80, 5, up=True),
    "fair cell": Case("fair", 30, 50, 6),
    "0.3% loss": Case("gateway", 100, 50, 2, loss=0.003),
    "2% loss": Case("gateway", 100, 50, 4, (25,), loss=0.02),
    "web": Case("fifo", 20, 50, 12, web=(100_000, 0.4)),
    "large objects": Case("gateway", 50, 40, 6, web=(2_000_000, 1.5)),
    "Reno beside them": Case("gateway", 25, 50, 4, rival="reno"),
    "Reno beside them, laser link": Case("isl", 60, 40, 6, rival="reno"),
    "Reno beside them, uploads": Case("gateway", 12, 80, 3, up=True, rival="reno"),
    "BBR beside them": Case("gateway", 25, 120, 4, rival="bbr"),
    "BBR beside them, fair cell": Case("fair", 30, 50, 4, rival="bbr"),
}


def toml(value: Any) -> str:
    if isinstance(value, dict):
        return "{" + ", ".join(f"{key} = {toml(inner)}" for key, inner in value.items()) + "}"
    return "[" + ", ".join(map(toml, value)) + "]" if isinstance(value, list) else json.dumps(value)


def scenario(case: Case, seed: int, is_real: bool) -> dict[str, Any]:
    place: dict[str, Any] = {"lat": 4, "lon": 31} if case.neck == "isl" else {"lat": 0, "lon": 0}
    servers = {f"s{at}": (ms, case.control) for at, ms in enumerate(case.ground_ms)}
    servers["far"] = case.ground_ms[0], case.rival or "reno"
    homes = {f"u{at}": case.control for at in range(case.users if is_real else 0)} | {
        "near": case.rival or "reno"
    }
    if not is_real:
        servers = {"far": servers["far"]}

    def transfer(name: str, server: str, home: str, command: str) -> dict[str, str]:
        sender, receiver = (home, server) if case.up else (server, home)
        return {"name": name, "on": sender, "start": "1 s", "command": command.format(receiver)}

    sizes = " ".join(map(str, case.web or ()))
    apps: list[dict[str, Any]] = [
        {"on": list(servers) if case.up else list(homes), "command": f"{PROGRAM} receive"}
    ]
    apps += [{**transfer("probe", "far", "near", PROBE)}]
    apps += [{**transfer("rival", "far", "near", f"{PROGRAM} send {{}}")}] * bool(case.rival)
    for at in range(case.users if is_real else 0):
        apps.append(
            {
                **transfer(
                    f"user{at}", f"s{at % len(case.ground_ms)}", f"u{at}", f"{PROGRAM} send {{}} {sizes}"
                )
            }
        )

    model: dict[str, Any] = {"model": "bulk", "congestion_control": case.control, "start": "1 s"}
    if case.web:
        model |= {
            "model": "web",
            "object": f"{case.web[0]} B",
            "object_spread": 0,
            "think": f"{case.web[1]} s",
        }
    groups = {} if is_real else {f"g{at}": ms for at, ms in enumerate(case.ground_ms)}
    home_side, server_side = ("from", "to") if case.up else ("to", "from")
    rate, queue = f"{case.mbps} Mbit/s", f"{case.queue_ms} ms"
    settings = {
        "seed": seed,
        "duration": f"{case.span_s[1] + 1} s",
        "grace": "300 ms",
        "time": {"dilation": 0.01},
        "handover": {"slot": "150 ms", "policy": "sticky"} | case.handover,
        "shells": [{"altitude": "550 km", "inclination": 53, "planes": 24, "per_plane": 24}],
        "gateways": [{"name": "gw", "lat": 0, "lon": 0}],
        # Who loses at a full queue turns on the round trip's last microseconds, so each seed has its own.
        "terminal": {"access_delay": f"{4000 + 70 * seed} us", "queue": "200 ms", "loss": case.loss},
        "terminals": [
            {"name": name, "count": case.users // len(groups), "radius": "1 m"} | place for name in groups
        ],
        "endpoints": [
            {"name": name, "gateway": "gw", "ground_delay": f"{ms} ms", "congestion_control": control}
            for name, (ms, control) in servers.items()
        ]
        + [{"name": name, "congestion_control": control, **place} for name, control in homes.items()],
        "apps": apps,
        "traffic": [
            model | {home_side: name, server_side: "gateway", "ground_delay": f"{ms} ms"}
            for name, ms in groups.items()
        ],
    }
    if case.neck in ("gateway", "isl"):
        return settings | {case.neck: {"rate": rate, "queue": queue}}
    cell = {"members": [*homes, *groups], "neighbours": 0, "sharing": case.neck, "queue": queue}
    return settings | {"cells": [cell | {"up_rate": rate, "down_rate": rate}]}


def measure(case: Case, result: Path, is_real: bool) -> dict[str, float]:
    """Users' figures are for each server in turn. Delays are the probe's, in queues."""
    start, end = case.span_s
    sent, came = [0] * (len(case.ground_ms) + 1), [0] * (len(case.ground_ms) + 1)
    waits = []
    for row in csv.DictReader((result / "packets.csv").open()):
        server = row["to" if case.up else "from"]
        if not start <= int(row["sent_ns"]) / 1e9 < end or not re.fullmatch(r"far|s\d+", server):
            continue
        if row["dst_port"] == "9" and row["fate"] == "delivered":
            waits.append(int(row["wait_ns"]) / 1e6)
        if row["dst_port"] == "80" and int(row["bytes"]) > 100:
            at = -1 if server == "far" else int(server[1:])
            sent[at] += 1
            came[at] += row["fate"] == "delivered"
    objects, objects_s = 0, 0.0
    for output in result.glob("apps/user*.out"):
        for ended, took in (map(float, line.split()) for line in output.open()):
            if start <= ended + 1 < end:
                objects, objects_s = objects + 1, objects_s + took
    for row in [] if is_real else list(csv.DictReader((result / "users.csv").open())):
        if start <= int(row["second"]) < end:
            sent[int(row["entry"])] += int(row["sent"])
            came[int(row["entry"])] += int(row["sent"]) - int(row["found_lost"])
            objects, objects_s = objects + int(row["objects"]), objects_s + int(row["objects_ns"]) / 1e9
    figures = {f"mbps_{at}": packets * PAYLOAD_MBIT / (end - start) for at, packets in enumerate(came[:-1])}
    figures["loss_%"] = 100 * (1 - sum(came[:-1]) / sum(sent[:-1]))
    figures |= {"median_ms": statistics.median(waits), "p95_ms": statistics.quantiles(waits, n=20)[-1]}
    if case.rival:
        figures["rival_mbps"] = came[-1] * PAYLOAD_MBIT / (end - start)
    if case.web:
        figures["object_ms"] = 1e3 * objects_s / objects
    real = json.loads((result / "summary.json").read_text())["real"]
    return figures | {"late_%": 100 * real["late"] / real["delivered"]}


def write_probes(case: Case, seed: int, file: Path) -> Path:
    """With no real TCP, a run needs no clock."""
    draw, seconds, ends = random.Random(seed), case.span_s[1], "near,far" if case.up else "far,near"
    times = sorted(draw.randrange(seconds * 10**9) for _ in range(100 * seconds))
    file.write_text("sent_ns,from,to,bytes,dst_port\n" + "".join(f"{ns},{ends},60,9\n" for ns in times))
    return file


def run(options: argparse.Namespace, name: str, seed: int, is_real: bool) -> None:
    with tempfile.TemporaryDirectory() as folder:
        file, result = Path(folder, "scenario.toml"), Path(folder, "result")
        settings = scenario(CASES[name], seed, is_real)
        command = [options.skein, "run", file, "--out", result]
        if not is_real and not CASES[name].rival:
            del settings["apps"]
            command += ["--offline", "--packets", write_probes(CASES[name], seed, Path(folder, "probes.csv"))]
        file.write_text("".join(f"{key} = {toml(value)}\n" for key, value in settings.items()))
        done = subprocess.run(command, capture_output=True, text=True)
        if not (result / "summary.json").exists():
            raise RuntimeError(f"{name}: {done.stderr}")
        row = {"case": name, "seed": seed, "real": is_real, "figures": measure(CASES[name], result, is_real)}
    with options.runs.open("a") as runs:
        print(json.dumps(row), file=runs)


def compare(name: str, rows: list[dict[str, Any]]) -> str:
    sides = [
        [row["figures"] for row in rows if (row["case"], row["real"]) == (name, real)]
        for real in (True, False)
    ]

    def means(key: str) -> str:
        return " / ".join(
            f"{statistics.mean(run[key] for run in runs):.3g}" if runs else "-" for runs in sides
        )

    keys = dict.fromkeys(key for runs in sides for figures in runs for key in figures)
    return f"{name} ({len(sides[0])} / {len(sides[1])} runs): " + ", ".join(
        f"{key} {means(key)}" for key in keys
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("runs", type=Path)
    parser.add_argument("--skein", default="build/skein")
    parser.add_argument("--seeds", type=int, default=3)
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--only", default="", help="a pattern for the cases' names")
    parser.add_argument("--kinds", nargs="+", choices=["real", "synthetic"], default=["real", "synthetic"])
    options = parser.parse_args()
    options.runs.touch()
    names = [name for name in CASES if re.search(options.only, name)]
    have = {(row["case"], row["seed"], row["real"]) for row in map(json.loads, options.runs.open())}
    wanted = [
        (n, seed + 1, kind == "real")
        for seed in range(options.seeds)
        for n in names
        for kind in options.kinds
    ]
    with ThreadPoolExecutor(options.jobs) as pool:
        list(pool.map(lambda one: run(options, *one), [one for one in wanted if one not in have]))
    rows = [json.loads(line) for line in options.runs.open()]
    print(
        "Each figure is Linux's / the synthetic users'.", *(compare(name, rows) for name in names), sep="\n"
    )


if __name__ == "__main__":
    main()
