#!/usr/bin/python3
"""Compares each pair's mean wait and loss under background.lead with the exact model's, offline.

    bench/lead_error.py build/skein --cases rings halyard:1 mainsail:0.02 --seeds 1 2 3

A case is `rings`, one ring's name, or NAME:SCALE. Each runs with its pairs listed, and with them learnt.
`shifted` is the exact model with the real packets 3 us later, which shows the noise. It fails if a run is
`valid` and a pair is over 0.3 ms or 1 point off.
"""

import argparse
import itertools
import json
import os
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, NamedTuple

import pandas
from harness import scenario
from harness.lead_cases import MS, RINGS, Packet, Settings, ring_packets, ring_settings, stand_ins

MOST_WAIT_OFF_MS, MOST_LOSS_OFF = 0.3, 1.0
SHIFT_NS = 3000
LATE = 4
COLUMNS = ("from", "to", "fate", "wait_ns", "rough")
# Percent of a narrow link: the background, the real flow, the endpoints' links; and whether the real flow
# comes in bursts. With 45, only the real flow fills the link, or nothing does.
RING_LOADS = [
    (45, 20, 25, False),
    (45, 60, 1000, False),
    (70, 40, 50, True),
    (90, 20, 1000, False),
    (110, 1, 10, False),
    (110, 40, 50, True),
]


class Case(NamedTuple):
    name: str
    settings: Settings
    packets: list[Packet]
    options: list[str]


class Outcome(NamedTuple):
    verdict: str
    pairs: Any  # A frame: for each pair, `wait` in ms, and `loss` and `rough` in percent.


def cases_of(name: str, seed: int, arguments: argparse.Namespace) -> Iterator[Case]:
    benchmark, _, scale = name.partition(":")
    seconds = arguments.duration or (7 if scale else 20)
    span = range(200 * MS, int(seconds * 1000 - 200) * MS)
    common = {"seed": seed, "duration": f"{seconds} s"}
    if scale:
        settings = scenario.load({"halyard": scenario.HALYARD, "mainsail": scenario.MAINSAIL}[benchmark])
        packets = stand_ins(settings, span, seed, arguments.download)
        yield Case(f"{name}, seed {seed}", {**settings, **common}, packets, ["--scale", scale])
        return
    for ring, (load, real, link, in_bursts) in itertools.product(
        RINGS if name == "rings" else [name], RING_LOADS
    ):
        yield Case(
            f"{ring} {load}+{real}{'b' * in_bursts}, seed {seed}",
            {**ring_settings(RINGS[ring], load, link), **common},
            ring_packets(RINGS[ring], real, span, seed, in_bursts),
            ["--workers", "1"],
        )


def write_table(packets: list[Packet], file: Path, shift_ns: int = 0) -> Path:
    rows = (f"{sent + shift_ns},{sender},{to},{size}\n" for sent, sender, to, size in sorted(packets))
    file.write_text("sent_ns,from,to,bytes\n" + "".join(rows))
    return file


def run(program: str, case: Case, table: Path, background: Settings) -> Outcome:
    with tempfile.TemporaryDirectory() as folder:
        file = scenario.write({**case.settings, "background": background}, Path(folder, "case.toml"))
        out = Path(folder, "out")
        done = subprocess.run(
            [
                program,
                "run",
                str(file),
                "--offline",
                "--packets",
                str(table),
                "--out",
                str(out),
                *case.options,
            ],
            env={**os.environ, "XDG_DATA_HOME": folder},
            capture_output=True,
            text=True,
        )
        if done.returncode not in (0, LATE):
            sys.exit(done.stdout + done.stderr)
        verdict = json.loads((out / "summary.json").read_text())["verdict"]
        rows = pandas.read_csv(out / "packets.csv", usecols=lambda name: name in COLUMNS)
    lost = rows["fate"] != "delivered"
    rows = rows.assign(
        wait=rows["wait_ns"].mask(lost) / MS, loss=100 * lost, rough=100 * rows.get("rough", 0)
    )
    return Outcome(verdict, rows.groupby(["from", "to"])[["wait", "loss", "rough"]].mean())


def compare(case: Case, arguments: argparse.Namespace) -> tuple[str, bool]:
    """Returns its rows, and whether a run was valid but wrong."""
    pairs = sorted({tuple(sorted(packet[1:3])) for packet in case.packets})
    learnt = {"lead": arguments.lead, **({"hot": arguments.hot} if arguments.hot else {})}
    ways: dict[str, Settings] = {
        "shifted": {},
        "listed": {**learnt, "pairs": [list(pair) for pair in pairs]},
        "learnt": learnt,
    }
    text, is_wrong = "", False
    with tempfile.TemporaryDirectory() as folder:
        table = write_table(case.packets, Path(folder, "table.csv"))
        exact = run(arguments.programs[0], case, table, {}).pairs
        for way, program in itertools.product(arguments.ways, arguments.programs):
            if way == "shifted" and program != arguments.programs[0]:
                continue
            sent = (
                write_table(case.packets, Path(folder, "later.csv"), SHIFT_NS) if way == "shifted" else table
            )
            verdict, found = run(program, case, sent, ways[way])
            off = (found - exact).abs()
            missed = int(((off["wait"] > MOST_WAIT_OFF_MS) | (off["loss"] > MOST_LOSS_OFF)).sum())
            is_wrong |= way != "shifted" and verdict == "valid" and missed > 0
            text += (
                f"| {case.name} | {way} | {program} | {verdict} | {off['wait'].max():.3f} | "
                f"{off['loss'].max():.2f} | {found['rough'].max():.2f} | {missed} of {len(off)} |\n"
            )
    return text, is_wrong


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("programs", nargs="+")
    parser.add_argument("--cases", nargs="+", default=["rings", "halyard:1", "mainsail:0.02"])
    parser.add_argument("--seeds", nargs="+", type=int, default=[1, 2, 3])
    ways = ["shifted", "listed", "learnt"]
    parser.add_argument("--ways", nargs="+", choices=ways, default=ways)
    parser.add_argument("--lead", default="1 s")
    parser.add_argument("--hot", help="background.hot")
    parser.add_argument("--duration", type=float, help="seconds: 20 for a ring, and 7 for a benchmark")
    parser.add_argument("--download", type=float, default=150, help="Mbit/s of each of a benchmark's")
    parser.add_argument("--jobs", type=int, default=1, help="cases at once")
    arguments = parser.parse_args()

    print(
        "| case | way | program | verdict | worst wait, ms | worst loss, points | most rough, % | pairs off |"
    )
    print("|---" * 8 + "|")
    cases = (
        case
        for name in arguments.cases
        for seed in arguments.seeds
        for case in cases_of(name, seed, arguments)
    )
    wrong = 0
    with ThreadPoolExecutor(arguments.jobs) as pool:
        for rows, is_wrong in pool.map(lambda case: compare(case, arguments), cases):
            print(rows, end="", flush=True)
            wrong += is_wrong
    sys.exit(f"{wrong} cases were valid, but off" if wrong else 0)


if __name__ == "__main__":
    main()
