#!/usr/bin/python3
"""Usage: bench/real_time_lead.py PROGRAM [--cores 0-15] RUN...

Runs benchmarks with their applications in real time, and prints a line for each. A run is
NAME:SCALE:SECONDS:SEED:LEAD, such as halyard:2.3:60:1:1s. After that, `:stop` stops every worker of the
background for 200 ms at 5 s, which needs ptrace, and `:replay` checks the result by its replay.
"""

import argparse
import contextlib
import csv
import ctypes
import json
import os
import subprocess
import tempfile
import time
from collections import Counter
from pathlib import Path
from subprocess import PIPE, STDOUT

from harness import scenario

PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT, ALL_THREADS = 17, 0x4206, 0x4207, 0x40000000
MS = 1_000_000


def threads_under(pid: int) -> list[Path]:
    found: list[Path] = []
    for task in Path(f"/proc/{pid}/task").glob("*"):
        with contextlib.suppress(OSError):
            found.append(task)
            for child in (task / "children").read_text().split():
                found += threads_under(int(child))
    return found


def stop_background(pid: int, seconds: float) -> None:
    threads = []
    for task in threads_under(pid):
        with contextlib.suppress(OSError):
            threads += [int(task.name)] * ((task / "comm").read_text() == "skein-ahead\n")
    ptrace = ctypes.CDLL(None).ptrace
    if not threads or any(ptrace(PTRACE_SEIZE, thread, None, None) != 0 for thread in threads):
        raise SystemExit("the background's threads cannot be stopped")
    for thread in threads:
        ptrace(PTRACE_INTERRUPT, thread, None, None)
        os.waitpid(thread, ALL_THREADS)
    time.sleep(seconds)
    for thread in threads:
        ptrace(PTRACE_DETACH, thread, None, None)


def worst_tenths(out: Path) -> str:
    """The tenths of a second with the most late packets. Python would take a minute over Mainsail's."""
    script = (
        "NR == 1 { for (i = 1; i <= NF; i++) at[$i] = i; next } "
        f'$at["released_ns"] - $at["due_ns"] + $at["lag_ns"] > {MS} {{ print $at["due_ns"] }}'
    )
    dues = subprocess.check_output(["awk", "-F,", script, str(out / "packets.csv")]).split()
    tenths = Counter(round(int(due) / 1e8) / 10 for due in dues)
    return ", ".join(f"{count} at {tenth} s" for tenth, count in tenths.most_common(3))


def stolen_s() -> float:
    return int(Path("/proc/stat").read_text().split()[8]) / os.sysconf("SC_CLK_TCK")


def describe(out: Path) -> str:
    summary = json.loads((out / "summary.json").read_text())
    real, waits = summary["real"], summary["hosts"][0]["waits"]
    with (out / "waits.csv").open() as table:
        left = [int(row["lead_left_ns"]) // MS for row in csv.DictReader(table) if row.get("lead_left_ns")]
    cells = [
        summary["verdict"],
        f"{100 * real['late'] / max(real['delivered'], 1):.3f}% of {real['offered'] / 1e6:.2f} M late",
        worst_tenths(out),
        f"{waits['busiest_load']:.0%} busy",
        f"lead {min(left, default=0)} of {left[:: len(left) // 5 + 1]} ms",
        *(reason[:100] for reason in summary["reasons"] if "of real packets" not in reason),
    ]
    return " | ".join(cells)


def run(program: str, cores: str, words: str) -> str:
    name, scale, seconds, seed, lead, *extras = words.split(":")
    file = {"halyard": scenario.HALYARD, "mainsail": scenario.MAINSAIL}[name]
    with tempfile.TemporaryDirectory() as folder:
        out, env = Path(folder, "out"), {**os.environ, "XDG_DATA_HOME": folder}
        command = [program, "run", str(file), "--scale", scale, "--cores", cores, "--out", str(out)]
        for setting in (f"duration={seconds}s", f"seed={seed}", f"background.lead={lead}"):
            command += ["--set", setting]
        line, must_stop, stolen_before = "", "stop" in extras, stolen_s()
        with subprocess.Popen(command, env=env, stdout=PIPE, stderr=STDOUT, text=True) as process:
            for line in process.stdout or ():
                if must_stop and line.lstrip().startswith("5."):
                    stop_background(process.pid, 0.2)
                    must_stop = False
        if must_stop or not (out / "summary.json").exists():
            return f"{words} | did not get that far: {line}"
        text = f"{words} | {stolen_s() - stolen_before:.1f} s stolen | {describe(out)}"
        if "replay" in extras:
            again = subprocess.run([program, "replay", str(out), "--json"], env=env, capture_output=True)
            text += " | identical" if json.loads(again.stdout)["identical"] else " | NOT identical"
        return text


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("program")
    parser.add_argument("runs", nargs="+")
    parser.add_argument("--cores", default="0-15")
    arguments = parser.parse_args()
    for words in arguments.runs:
        print(run(arguments.program, arguments.cores, words), flush=True)


if __name__ == "__main__":
    main()
