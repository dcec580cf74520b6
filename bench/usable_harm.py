#!/usr/bin/python3
"""Compares TCP's throughput and the video call's figures between `valid` and `usable` runs.

Each seed runs on three hosts with 8 ms of access delay, once in peace, and once while a host that has no
endpoint is paused again and again. It needs an idle machine, or the runs in peace will not be valid.
"""

import argparse
import csv
import json
import os
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

import pandas as pd
from harness import scenario
from harness.settings import ROOT
from harness.trial import environment

CALL = ROOT / "examples/video-call"
sys.path.insert(0, str(CALL))
import measure  # type: ignore[import]  # noqa: E402

PAUSED_HOST = "h2"
PAUSE_EVERY_S = 0.1


def write_scenario(application: str, folder: Path) -> Path:
    """The video call's sky and load, with both endpoints away from the paused host."""
    settings = scenario.load(CALL / "call.toml")
    settings["terminal"]["access_delay"] = "8 ms"
    for endpoint, host in zip(settings["endpoints"], ("h0", "h1"), strict=True):
        endpoint["host"] = host
    for app in settings["apps"]:
        app["command"] = app["command"].replace("./", f"{CALL}/")
    if application == "tcp":
        settings["apps"] = [
            {"on": "server", "command": "iperf3 --server"},
            {"on": "home", "start": "1 s", "command": "iperf3 --client server --time $SKEIN_DURATION_S"},
        ]
    return scenario.write(settings, folder / f"{application}.toml")


def host_process(client: int) -> int:
    for children in Path(f"/proc/{client}/task").glob("*/children"):
        for child in children.read_text().split():
            if PAUSED_HOST in Path(f"/proc/{child}/cmdline").read_text().split("\0"):
                return int(child)
    sys.exit(f"the run has no host {PAUSED_HOST}")


def run(arguments: argparse.Namespace, file: Path, seed: int, pause_s: float, folder: Path) -> None:
    command = [arguments.skein, "run", file, "--hosts", "3", "--out", folder]
    command += ["--set", f"seed={seed}", "--set", f"duration={arguments.duration}s"]
    command += ["--cores", arguments.cores] if arguments.cores else []
    log = folder.with_suffix(".log")
    store = environment(arguments.out / "store")
    with log.open("w") as output, subprocess.Popen(
        command, stdout=output, stderr=output, env=store
    ) as client:
        while client.poll() is None and "has started" not in log.read_text():
            time.sleep(0.05)
        if client.poll() is None and pause_s:
            pause_repeatedly(host_process(client.pid), pause_s, arguments.duration - 1)
    if not (folder / "summary.json").exists():
        sys.exit(f"the run left no result: see {log}")


def pause_repeatedly(process: int, pause_s: float, seconds: float) -> None:
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        try:
            os.kill(process, signal.SIGSTOP)
            time.sleep(pause_s)
        finally:
            os.kill(process, signal.SIGCONT)
        time.sleep(PAUSE_EVERY_S - pause_s)


def figures(application: str, folder: Path, seed: int) -> dict[str, Any]:
    summary = json.loads((folder / "summary.json").read_text())
    releases = summary["releases"]
    row = {
        "seed": seed,
        "verdict": summary["verdict"],
        "late_hops_pct": 100 * releases["late"] / releases["total"],
    }
    if application == "call":
        call = measure.figures(measure.load_call(folder, seed, "use", summary["verdict"]))
        return row | {name: value for name, value in call.items() if name not in ("notices", "handovers")}
    with (folder / "flows.csv").open(newline="") as file:
        arrived = sum(int(each["arrived_bytes"]) for each in csv.DictReader(file) if each["to"] == "server")
    return row | {"mbit_s": 8e3 * arrived / (summary["duration_ns"] - 1e9)}


def report(application: str, runs: Any) -> None:
    """Differences are within a seed, whose runs have the same sky and background traffic."""
    print(f"\n{application}\n{runs.to_string(index=False, float_format='%.2f')}")
    valid, usable = (
        runs[runs.verdict == verdict].drop(columns=["verdict", "pause_ms"]).groupby("seed").mean()
        for verdict in ("valid", "usable")
    )
    change = (usable - valid).dropna(how="all")
    if change.empty:
        print("no seed has both a valid and a usable run")
        return
    table = {
        "valid": valid.loc[change.index].mean(),
        "usable - valid": change.mean(),
        "standard error": change.sem(),
    }
    print(f"\nover {len(change)} seeds\n{pd.DataFrame(table).to_string(float_format='%.2f')}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--skein", default=ROOT / "build/skein")
    parser.add_argument("--out", type=Path, default=ROOT / "out/usable-harm", metavar="DIR")
    parser.add_argument("--only", choices=["tcp", "call"])
    parser.add_argument("--seeds", type=int, default=5, metavar="N")
    parser.add_argument("--duration", type=int, default=35, metavar="SECONDS", help="a call needs a handover")
    parser.add_argument("--pause", type=float, default=4, metavar="MS")
    parser.add_argument("--cores", metavar="0-15", help="as for `skein run`")
    arguments = parser.parse_args()
    arguments.out = arguments.out.resolve()

    for application in [arguments.only] if arguments.only else ["tcp", "call"]:
        file = write_scenario(application, arguments.out)
        rows = []
        for seed in range(1, arguments.seeds + 1):
            for pause_ms in (0, arguments.pause):
                folder = arguments.out / f"{application}-{seed}-{'paused' if pause_ms else 'peace'}"
                shutil.rmtree(folder, ignore_errors=True)
                run(arguments, file, seed, pause_ms / 1000, folder)
                rows.append({"pause_ms": pause_ms} | figures(application, folder, seed))
        report(application, pd.DataFrame(rows))


if __name__ == "__main__":
    main()
