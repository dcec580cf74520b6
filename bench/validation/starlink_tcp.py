#!/usr/bin/python3
"""Measures one TCP flow over the `starlink` preset, each way, with CUBIC and with BBR.

Each SETTING is a KEY=VALUE for skein's --set. Each seed has its own sky and phase, and takes 40 s.
"""

import argparse
import itertools
import json
import statistics
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

SCENARIO = """
duration = "38 s"  # A full uplink queue takes seconds to drain.
presets = ["starlink-gen1", "starlink-gateways", "starlink"]
time.offset = ["0 s", "95 min"]
handover.phase = ["0 s", "15 s"]
"""
PAIR = """
[[endpoints]]
name = "{name}"
city = "Berlin"
congestion_control = "{control}"
[[endpoints]]
name = "{name}-server"
gateway = "Aerzen, Germany"
congestion_control = "{control}"
[[apps]]
on = "{name}-server"
command = "iperf3 --server"
[[apps]]
name = "{name}"
on = "{name}"
start = "1 s"
command = "iperf3 --client {name}-server --time 30 --json {flag}"
"""
FLOWS = {
    f"{way}-{control}": {"control": control, "flag": flag}
    for (way, flag), control in itertools.product((("down", "--reverse"), ("up", "")), ("cubic", "bbr"))
}


def measure(skein: Path, settings: list[str]) -> tuple[str, dict[str, float]]:
    """Returns the run's verdict, and each flow's Mbit/s. The flows share only links that they cannot fill."""
    with tempfile.TemporaryDirectory() as folder:
        scenario, result = Path(folder, "tcp.toml"), Path(folder, "result")
        scenario.write_text(SCENARIO + "".join(PAIR.format(name=name, **FLOWS[name]) for name in FLOWS))
        command = [str(skein), "run", str(scenario), "--out", str(result)]
        run = subprocess.run(command + [f"--set={each}" for each in settings], capture_output=True, text=True)
        if not result.exists():
            raise SystemExit(run.stderr)
        flows = {name: json.loads((result / "apps" / f"{name}.out").read_text()) for name in FLOWS}
        verdict = json.loads((result / "summary.json").read_text())["verdict"]
    if errors := [f"{name}: {flow['error']}" for name, flow in flows.items() if "error" in flow]:
        raise SystemExit("\n".join(errors))
    return verdict, {name: flows[name]["end"]["sum_received"]["bits_per_second"] / 1e6 for name in FLOWS}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("settings", metavar="SETTING", nargs="*")
    parser.add_argument("--seeds", type=int, default=5)
    parser.add_argument("--jobs", type=int, default=1, help="how many runs go at once")
    parser.add_argument("--skein", type=Path, default=Path("build/skein"))
    arguments = parser.parse_args()

    seeded = [[f"seed={seed + 1}", *arguments.settings] for seed in range(arguments.seeds)]
    with ThreadPoolExecutor(arguments.jobs) as pool:
        verdicts, runs = zip(*pool.map(lambda settings: measure(arguments.skein, settings), seeded))
    print("verdicts:", *verdicts)
    for name in FLOWS:
        rates = [run[name] for run in runs]
        print(f"{name}: {statistics.mean(rates):.0f} Mbit/s, from {min(rates):.0f} to {max(rates):.0f}")


if __name__ == "__main__":
    main()
