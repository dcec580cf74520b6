#!/usr/bin/python3
"""Times commands, the report of a loss, and sweeps, beside a host that is paused."""

import argparse
import contextlib
import os
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path

SCENARIO = """
duration = "3 s"
shells = [{ name = "s", planes = 24, per_plane = 22, altitude = "1100 km", inclination = 53 }]
terminals = [{ name = "users", count = 500, lat_range = [-50, 50] }]
traffic = [{ from = "users", to = "users", rate = "10 Mbit/s" }]
"""
FILE = "scenario/light.toml"
CLUSTER = "lab/cluster.toml"


class Lab:
    """Four hosts on this machine."""

    def __init__(self, program: Path, folder: Path) -> None:
        self.program, self.folder = program, folder
        (folder / FILE).parent.mkdir()
        (folder / FILE).write_text(SCENARIO)
        self.time("cluster", "up", "--hosts", "4", "--dir", "lab")

    def start(self, *words: str) -> "subprocess.Popen[str]":
        cluster = () if words[0] == "cluster" else ("--cluster", CLUSTER)
        return subprocess.Popen(
            [self.program, *words, *cluster],
            cwd=self.folder,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.PIPE,
            text=True,
        )

    def time(self, *words: str, meanwhile: Callable[[], None] = lambda: None) -> str:
        began = time.monotonic()
        command = self.start(*words)
        meanwhile()
        command.communicate()
        return f"{time.monotonic() - began:.1f} s, status {command.returncode}"

    def pause(self, host: str, after: float = 0) -> None:
        time.sleep(after)
        os.kill(int((self.folder / "lab" / f"{host}.pid").read_text()), signal.SIGSTOP)

    @contextlib.contextmanager
    def long_run(self, *options: str) -> Iterator["subprocess.Popen[str]"]:
        run = self.start("run", FILE, "--set", "duration=60s", "--hosts", "4", *options)
        wait_for(run, "has started")
        time.sleep(1)
        yield run
        run.communicate()


def wait_for(command: "subprocess.Popen[str]", words: str) -> None:
    if not any(words in line for line in command.stderr or []):
        raise SystemExit(f"skein never said: {words}")


def commands(lab: Lab) -> Iterator[str]:
    lab.time("run", FILE, "--offline")
    lab.pause("h3")
    for words in "status", "runs", "fetch last --out fetched", "rm last", f"run {FILE} --offline":
        yield f"{words}: {lab.time(*words.split())}"
    yield f"cluster down: {lab.time('cluster', 'down', CLUSTER)}"


def in_a_run(lab: Lab, *words: str) -> Iterator[str]:
    with lab.long_run():
        lab.pause("h3")
        yield lab.time(*words)


def loss(lab: Lab, timeout: str, host: str) -> Iterator[str]:
    with lab.long_run("--set", f"host_timeout={timeout}") as run:
        began = time.monotonic()
        lab.pause(host)
        wait_for(run, f"{host} down")
        yield f"{host} shown as down after {time.monotonic() - began:.2f} s"
        lab.time("stop")


def sweep(lab: Lab, pause_after: float | None) -> Iterator[str]:
    def pause() -> None:
        if pause_after is not None:
            lab.pause("h3", pause_after)

    yield lab.time("sweep", FILE, "--seeds", "1-24", "--out", "study", meanwhile=pause)


PARTS: dict[str, Callable[[Lab], Iterator[str]]] = {
    "commands": commands,
    "stop": lambda lab: in_a_run(lab, "stop"),
    "down": lambda lab: in_a_run(lab, "cluster", "down", CLUSTER),
    "loss": lambda lab: loss(lab, "2s", "h0"),
    "quick-loss": lambda lab: loss(lab, "0.2s", "h3"),
    "quick-loss-of-watched": lambda lab: loss(lab, "0.2s", "h0"),
    "sweep": lambda lab: sweep(lab, None),
    "sweep-paused": lambda lab: sweep(lab, 0),
    "sweep-paused-in-a-run": lambda lab: sweep(lab, 2),
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("parts", nargs="+", choices=PARTS)
    parser.add_argument("--skein", type=Path, default=Path("build/skein"))
    options = parser.parse_args()
    for part in options.parts:
        with tempfile.TemporaryDirectory() as folder:
            lab = Lab(options.skein.resolve(), Path(folder))
            try:
                for line in PARTS[part](lab):
                    print(f"{part}: {line}", flush=True)
            finally:
                lab.time("cluster", "down", CLUSTER)


if __name__ == "__main__":
    main()
