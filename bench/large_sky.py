#!/usr/bin/python3
"""Measures the start, the memory and the live changes of a very large sky.

    bench/large_sky.py build/skein --seconds 21 -- --offline --hosts 8
    bench/large_sky.py build/skein --seconds 25 --rates 50 --downs 5 -- --cores 0-15

The sky is Mainsail's, grown to 42,000 satellites and 10 million terminals, with no applications.
What follows -- goes to `skein run`. Use taskset to choose the cores.
"""

import argparse
import json
import os
import random
import re
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

MAINSAIL = Path(__file__).resolve().parent.parent / "examples" / "mainsail" / "mainsail.toml"


def large_sky() -> str:
    text = re.sub(r"count = ([\d_]+)", lambda found: f"count = {5 * int(found[1])}", MAINSAIL.read_text())
    return text.replace("per_plane = 110", "per_plane = 176").replace("per_plane = 120", "per_plane = 200")


def plan_changes(options: argparse.Namespace, text: str) -> list[tuple[float, list[str]]]:
    """Each change's second and words. The last five seconds have none, so that all take hold."""
    draw = random.Random(options.seed)
    seconds = options.seconds - 5
    dishes = re.findall(r'name = "([^"]+)", lat', text[text.index("\nendpoints = [") :])
    changes = [
        (n / options.rates, [f"node={draw.choice(dishes)}", f"up_rate={draw.randint(5, 40)}Mbit/s"])
        for n in range(int(seconds * options.rates))
    ]
    for n in range(int(seconds * options.downs)):
        shell = draw.choice(["low-53", "low-46", "low-38"])
        satellite = f"{shell}/{draw.randrange(48)}/{draw.randrange(176)}"
        changes.append((n / options.downs, [f"node={satellite}", "down=true"]))
    return sorted(changes)


def make_changes(program: str, changes: list[tuple[float, list[str]]], environment: dict[str, str]) -> str:
    began = time.monotonic()

    def make(change: tuple[float, list[str]]) -> str:
        time.sleep(max(0.0, began + change[0] - time.monotonic()))
        call = subprocess.run([program, "event", *change[1]], env=environment, capture_output=True, text=True)
        return call.stderr.strip() or "failed" if call.returncode != 0 else ""

    with ThreadPoolExecutor(300) as pool:
        refusals = [text for text in pool.map(make, changes) if text]
    return f"{len(changes) - len(refusals)} of {len(changes)} changes taken {''.join(refusals[:1])}"


def measure(options: argparse.Namespace, folder: Path) -> str:
    text = large_sky()
    (folder / "large.toml").write_text(text)
    environment = {**os.environ, "XDG_DATA_HOME": str(folder / "store")}
    command = [options.program, "run", options.scenario or folder / "large.toml", "--out", folder / "result"]
    command += ["--scale", options.scale, "--set", "apps=[]", "--set", f"seed={options.seed}"]
    command += ["--set", f"duration={options.seconds}s", *options.run_options]
    began, start, changed, lines = time.monotonic(), None, "", []
    with subprocess.Popen(
        command, env=environment, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    ) as run:
        for line in run.stdout or ():
            lines.append(line)
            if "has started" in line:
                start = time.monotonic() - began
                changed = make_changes(options.program, plan_changes(options, text), environment)
    if start is None or not (folder / "result" / "summary.json").exists():
        return "failed: " + "".join(lines[-3:])
    summary = json.loads((folder / "result" / "summary.json").read_text())
    gigabytes = [host["peak_rss_bytes"] / 1e9 for host in summary["hosts"]]
    return (
        f"start {start:.2f} s; hosts took {min(gigabytes):.2f} to {max(gigabytes):.2f} GB; "
        f"{summary['verdict']}, {summary['epochs']['late']} epochs late; "
        f"digest {summary['synthetic']['digest']}; {changed}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("program")
    parser.add_argument("run_options", nargs="*")
    parser.add_argument("--scenario", help="another, for its start and memory")
    parser.add_argument("--seconds", type=float, default=1)
    parser.add_argument("--scale", default="0.01")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--rates", type=float, default=0, help="endpoints' new rates, each second")
    parser.add_argument("--downs", type=float, default=0, help="satellites that go down, each second")
    options = parser.parse_intermixed_args()
    with tempfile.TemporaryDirectory() as folder:
        print(measure(options, Path(folder)), flush=True)


if __name__ == "__main__":
    main()
