#!/usr/bin/python3
"""Holds a sweep on eight local hosts to what it owes while they fail, one after another.

  tests/system/sweep_under_faults.py               # 100 runs on groups of 1, 2 and 4: about 15 minutes
  tests/system/sweep_under_faults.py --groups 2 --runs 20 --offline

Each host has a network namespace and a folder of its own. The sweep is made twice, and the second time a host
is killed, cut off, wiped or restarted every 20 s. It needs no root, and exits 1 if a check fails.
"""

import argparse
import csv
import itertools
import random
import shutil
import signal
import sys
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path

sys.path.insert(1, str(Path(__file__).resolve().parents[2] / "tools"))

from support.machines import Machines  # noqa: E402
from support.program import Skein  # noqa: E402
from support.scenario import background_load, scenario, to_toml  # noqa: E402
from support.waiting import wait_until  # noqa: E402

HOSTS = 8
FAULTS = ("wipe", "kill", "cut", "restart")
MOST_SLOWDOWN = 1.3
# Lateness changes no digest, and eight hosts on one busy machine are always late.
TOLERANCE = {"error": "1 s", "share": "100 %"}


@dataclass
class Terms:
    group: int
    runs: int = 100
    duration: str = "4 s"
    period_s: float = 20  # A host that is killed or cut off is away for half of it.
    most_faults: int = 10_000
    offline: bool = False
    seed: int = 1


@dataclass
class Swept:
    folder: Path
    seconds: float
    faults: list[str]
    away_s: float

    def table(self, name="sweep.csv"):
        with (self.folder / name).open(newline="") as file:
            return list(csv.DictReader(file))

    def attempts(self):
        return self.table("sweep-attempts.csv")


def strike(lab, fault, host, away_s):
    """Returns for how long the host was away. Its repair is not part of that."""
    began = time.monotonic()
    if fault == "cut":
        lab.network.cut([host], [name for name in [*lab.names, "client"] if name != host])
    elif fault == "restart":
        lab.signal([host], signal.SIGTERM)
        lab.hosts[host].wait()
    else:
        lab.kill([host])
    if fault == "wipe":
        lab.disks[host].wipe()
    time.sleep(away_s if fault in ("kill", "cut") else 0)
    lab.network.heal()
    lab.start([host], wait=False)
    away_s = time.monotonic() - began
    wait_until(lambda: "is listening" in lab.hosts[host].stderr, f"{host} to listen")
    # As an operator would. No further disk is lost until this one has been made up for.
    lab.skein("cluster", "up", lab.file, expect=None)
    return away_s


def runs_started(lab):
    return sum(host.stderr.count("has started") for host in lab.hosts.values())


def sweep(lab, file, terms, out, has_faults):
    options = ["--seeds", f"1-{terms.runs}", "--hosts", terms.group, "--until-counted", 20, *lab.options]
    began, earlier = time.monotonic(), runs_started(lab)
    command = lab.skein.start("sweep", file, "--out", out, *options, *["--offline"] * terms.offline)
    chance, faults, away_s = random.Random(terms.seed), [], 0.0
    kinds, due = itertools.cycle(FAULTS), began + terms.period_s / 2
    wait_until(lambda: runs_started(lab) > earlier, "the first run")
    while command.status is None or (has_faults and not faults):
        if has_faults and len(faults) < terms.most_faults and time.monotonic() >= due:
            faults.append(next(kinds))
            away_s += strike(lab, faults[-1], chance.choice(lab.names), terms.period_s / 2)
            due += terms.period_s
        time.sleep(0.05)
    # The last fault may have outlasted it.
    seconds = time.monotonic() - began - max(0, time.time() - (out / "sweep.csv").stat().st_mtime)
    command.wait(0)  # Every run counts.
    return Swept(out, seconds, faults, away_s)


def files_in(folder):
    """report.html is drawn afresh."""
    paths = (path for path in folder.rglob("*") if path.is_file() and not path.name.startswith("."))
    return {path.relative_to(folder): path.read_bytes() for path in paths if path.name != "report.html"}


def require_whole_results(lab, swept):
    for attempt in swept.attempts():
        if attempt["folder"]:
            fetched = lab.skein.folder / "fetched"
            lab.skein("fetch", attempt["run"], "--out", fetched, *lab.options, expect=(0, 3, 4))
            assert files_in(fetched) == files_in(swept.folder / attempt["folder"]), attempt["run"]
            shutil.rmtree(fetched)


def check(lab, terms):
    """Checks all but the time, and returns both sweeps."""
    lab.start()
    file = lab.skein.folder / "study/scenario.toml"
    file.parent.mkdir()
    settings = scenario(duration=terms.duration, tolerance=TOLERANCE, **background_load(2000, 200))
    file.write_text(to_toml(settings))
    calm, rough = (
        sweep(lab, file, terms, lab.skein.folder / name, name == "rough") for name in ("calm", "rough")
    )
    digests = [row["synthetic_digest"] for row in calm.table()]
    assert len(set(digests)) == terms.runs
    assert [row["synthetic_digest"] for row in rough.table()] == digests
    for swept in calm, rough:
        require_whole_results(lab, swept)
    return calm, rough


def explained_s(terms, calm, rough):
    """Each try takes as long as it did without faults, and a host that is away idles one group."""
    groups = HOSTS // terms.group
    return calm.seconds * len(rough.attempts()) / len(calm.attempts()) + rough.away_s / groups


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--groups", type=int, nargs="+", default=[1, 2, 4], help="hosts for each run")
    parser.add_argument("--runs", type=int, default=Terms.runs)
    parser.add_argument("--duration", default=Terms.duration, help="of a run")
    parser.add_argument("--offline", action="store_true", help="no run can then be late")
    parser.add_argument("--seed", type=int, default=Terms.seed, help="chooses the hosts that fail")
    options = parser.parse_args()
    is_in_time = True
    for group in options.groups:
        terms = Terms(group, options.runs, options.duration, offline=options.offline, seed=options.seed)
        skein = Skein(Path(tempfile.mkdtemp(prefix="skein-sweep-")))
        print(f"groups of {group}; if a check fails, see {skein.folder}", flush=True)
        try:
            calm, rough = check(Machines(skein, HOSTS), terms)
        finally:
            skein.kill_leftovers()
        explained = explained_s(terms, calm, rough)
        print(
            f"  no faults: {len(calm.attempts())} tries in {calm.seconds:.0f} s\n"
            f"  {len(rough.faults)} faults: {len(rough.attempts())} tries in {rough.seconds:.0f} s, "
            f"which is {rough.seconds / explained:.2f} times the {explained:.0f} s that they explain",
            flush=True,
        )
        if rough.seconds <= MOST_SLOWDOWN * explained:
            shutil.rmtree(skein.folder)
        else:
            is_in_time = False
    return 0 if is_in_time else 1


if __name__ == "__main__":
    sys.exit(main())
