"""One `skein run`, watched from outside."""

import csv
import json
import os
import re
import shutil
import subprocess
import tempfile
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from harness import scenario
from harness.settings import BenchError, Settings
from harness.watch import Sample, Watch


@dataclass(frozen=True)
class Trial:
    folder: Path  # The result's files, and skein's own output in run.log.
    status: int
    summary: dict[str, Any]
    packets_asked: float | None
    startup_s: float  # From the command's start to run time 0.
    saving_s: float  # From the end of the scenario's duration to the command's exit.
    samples: list[Sample]  # Those taken within the scenario's duration.

    def per_second(self, key: str) -> float:
        """Of `summary.synthetic`. A run that fell behind and stopped is divided by the time it took."""
        span_ns = self.summary["time_ns" if self.summary["stopped"] else "duration_ns"]
        return float(self.summary["synthetic"][key] / span_ns * 1e9)

    def can_be_replayed(self) -> bool:
        """Release 0.1.0 recorded too little, and its verdict was more lenient."""
        return "sync" in self.summary

    def over_hosts(self, key: str) -> float:
        return float(sum(host[key] for host in self.summary["hosts"]))

    def rows(self, table: str) -> Iterator[dict[str, str]]:
        with (self.folder / f"{table}.csv").open(newline="") as file:
            yield from csv.DictReader(file)

    def drop_tables(self) -> None:
        """Halyard's take 200 MB a minute, and a search makes dozens of runs."""
        for table in ("packets", "flows", "paths"):
            (self.folder / f"{table}.csv").unlink(missing_ok=True)


def environment(store: Path) -> dict[str, str]:
    """Keeps benchmark runs out of the user's own store."""
    return os.environ | {"XDG_DATA_HOME": str(store)}


def _last_line(log: Path) -> str:
    return "".join(log.read_text(errors="replace").strip().splitlines()[-1:])


def _fetch(settings: Settings, program: Path, store: Path, log: Path, status: int) -> None:
    started = re.search(r"^run (\S+) has started", log.read_text(errors="replace"), re.MULTILINE)
    cluster = ["--cluster", str(settings.cluster)] if settings.cluster else []
    if not started:
        raise BenchError(f"exit status {status}: {_last_line(log)} ({log})")
    fetch = [str(program), "fetch", started[1], "--out", str(log.parent), *cluster]
    fetched = subprocess.run(fetch, env=environment(store), capture_output=True, text=True)
    if fetched.returncode != 0:
        raise BenchError(f"exit status {status}, and no result: {fetched.stderr.strip()} ({log})")
    if cluster:
        subprocess.run([str(program), "rm", started[1], *cluster], capture_output=True)


def replay(settings: Settings, program: Path, trial: Trial) -> str:
    """The outcome of `skein replay`, on the run's own hosts. The whole comparison goes to replay.json."""
    command = [str(program), "replay", str(trial.folder), "--json", *settings.of(program).placement()]
    with tempfile.TemporaryDirectory(dir=settings.out) as store:
        done = subprocess.run(command, env=environment(Path(store)), capture_output=True, text=True)
    if not done.stdout:
        return f"exit status {done.returncode}, {done.stderr.strip()}"
    (trial.folder / "replay.json").write_text(done.stdout)
    return str(json.loads(done.stdout)["outcome"])


def run_trial(settings: Settings, program: Path, file: Path, name: str, *options: str) -> Trial:
    """Raises BenchError if the run leaves no result. `options` win over those of the settings."""
    settings = settings.of(program)
    folder = settings.out / f"{name}-{settings.label(program)}"
    shutil.rmtree(folder, ignore_errors=True)
    folder.mkdir(parents=True)
    command = [str(program), "run", str(file), *settings.placement()]
    for override in (f"duration={settings.duration_s}s", *settings.overrides):
        command += ["--set", override]
    log = folder / "run.log"
    with tempfile.TemporaryDirectory(dir=settings.out) as store, log.open("w") as output:
        launched_ns = time.time_ns()
        with subprocess.Popen(
            [*command, *options], stdout=output, stderr=output, env=environment(Path(store))
        ) as client:
            watch = Watch(client.pid, settings)
        exited_ns = time.time_ns()
        samples = watch.finish()
        _fetch(settings, program, Path(store), log, client.returncode)

    summary = json.loads((folder / "summary.json").read_text())
    start_ns = summary["start_unix_ns"]
    end_ns = start_ns + (summary["stopped"] or {}).get("time_ns", summary["duration_ns"])
    return Trial(
        folder=folder,
        status=client.returncode,
        summary=summary,
        packets_asked=scenario.packets_asked(scenario.load(folder / "scenario.toml")),
        startup_s=(start_ns - launched_ns) / 1e9,
        saving_s=(exited_ns - end_ns) / 1e9,
        samples=[sample for sample in samples if start_ns <= sample.unix_ns <= end_ns],
    )
