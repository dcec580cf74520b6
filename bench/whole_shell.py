#!/usr/bin/python3
"""Runs a program on every satellite of a shell, and gives the start-up, the memory and the verdict.

    bench/whole_shell.py build/skein [OPTION OF `skein run`...]

Most of the memory is the kernel's, so it is measured for the whole machine, which should be idle.
"""

import json
import os
import re
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from many_starts import has_process

SCENARIO = Path(__file__).resolve().parents[1] / "examples/orbit/whole-shell.toml"


def memory_mb() -> dict[str, float]:
    kb = dict(re.findall(r"(\w+): +(\d+)", Path("/proc/meminfo").read_text()))
    parts = {"processes": ("AnonPages", "Shmem"), "kernel": ("Slab", "KernelStack", "PageTables", "Percpu")}
    return {name: sum(int(kb[key]) for key in keys) * 1024 / 1e6 for name, keys in parts.items()}


def measure(program: str, options: list[str], folder: Path) -> str:
    environment = {**os.environ, "XDG_DATA_HOME": str(folder / "store")}
    before = most = memory_mb()
    command = [program, "run", str(SCENARIO), "--out", str(folder / "result"), *options]
    with (folder / "log").open("w") as log:
        run = subprocess.Popen(command, env=environment, stdout=log, stderr=log)
        while run.poll() is None:
            time.sleep(0.5)
            most = {name: max(mb, most[name]) for name, mb in memory_mb().items()}
    ended = time.monotonic()
    while has_process(folder / "store"):
        time.sleep(0.1)
    if not (folder / "result/summary.json").exists():
        sys.exit((folder / "log").read_text())
    summary = json.loads((folder / "result/summary.json").read_text())
    real, releases, hosts = summary["real"], summary["releases"], summary["hosts"]
    return (
        f"{summary['verdict']}: {len(summary['apps'])} programs, start {summary['startup_s']:.1f} s, "
        f"removal {time.monotonic() - ended:.0f} s; "
        + "".join(f"{name} {mb - before[name]:.0f} MB, " for name, mb in most.items())
        + f"hosts {sum(host['peak_rss_bytes'] for host in hosts) / 1e6:.0f} MB, "
        f"{sum(host['cpu_s'] for host in hosts):.0f} core-s; "
        f"{real['delivered']} of {real['offered']} real delivered, {real['late']} late, "
        f"p99 {real['error_p99_ns'] / 1e6:.2f} ms; "
        f"{releases['late'] / max(releases['total'], 1):.3%} of hops late"
        + "".join(f"\n  because {reason}" for reason in summary["reasons"])
    )


if __name__ == "__main__":
    if len(sys.argv) < 2:
        sys.exit(__doc__)
    with tempfile.TemporaryDirectory() as temporary:
        print(measure(sys.argv[1], sys.argv[2:], Path(temporary)))
