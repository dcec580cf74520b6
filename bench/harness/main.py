"""The command line of bench/run."""

import argparse
import os
import sys
from collections.abc import Callable
from pathlib import Path

from harness import (
    baselines,
    honest_load,
    machine,
    predictions,
    real_error,
    real_load,
    scenario_files,
    stages,
    variations,
)
from harness.settings import ROOT, BenchError, Settings, format_cores, parse_cores

PARTS = """machine honest-load usable-load real-error real-load offline stages scenarios predictions torus
full-scan""".split()


def _parser() -> argparse.ArgumentParser:
    allowed = sorted(os.sched_getaffinity(0))
    half = allowed[: (len(allowed) + 1) // 2]
    parser = argparse.ArgumentParser(prog="bench/run", description="Reproduces skein's measured figures.")
    names = scenario_files.names() + [load.name for load in real_load.LOADS]
    add = parser.add_argument
    add("parts", nargs="*", metavar="PART", help=f"any of {', '.join(PARTS)}; by default all")
    add("--short", action="store_true", help="one seed and 5 s a run, for a first look")
    add("--skein", type=Path, action="append", metavar="PATH", help="the program; several take turns")
    add("--cores", type=parse_cores, default=half, metavar="0-15", help="the emulator's; by default half")
    where = parser.add_mutually_exclusive_group()
    where.add_argument("--hosts", type=int, default=1, metavar="N", help="as for skein run")
    where.add_argument(
        "--cluster",
        type=Path,
        action="append",
        default=[],
        metavar="FILE",
        help="one, or one for each --skein",
    )
    add("--workers", type=int, metavar="N", help="as for skein run")
    add("--set", action="append", default=[], metavar="KEY=VALUE", help="as for skein run")
    add("--duration", type=float, metavar="SECONDS", help="of each run; by default 60")
    add("--seeds", type=int, metavar="N", help="runs at each scale; by default 3")
    add("--scale", type=float, action="append", default=[], metavar="K", help="no search; repeatable")
    add("--probe", type=float, default=8, metavar="SECONDS", help="of a search's first runs; 0 for none")
    add("--from", type=float, default=1, metavar="K", dest="first", help="the scale where a search starts")
    add("--step", type=float, default=0.05, metavar="K", help="between the scales that a search tries")
    add("--scenario", action="append", default=[], choices=names, help="only this; repeatable")
    add("--elements", type=Path, metavar="PATH", help="a TLE or OMM file of Starlink, for `catalogue`")
    add("--only", choices=("instructions", "time"), help="of the two that `stages` measures")
    add("--functions", action="store_true", help="`stages` lists each stage's functions")
    add("--out", type=Path, default=ROOT / "out/bench", metavar="DIR", help="for each run's result and log")
    return parser


def _parse() -> tuple[list[str], Settings]:
    parser = _parser()
    given = parser.parse_intermixed_args()
    programs = [program.absolute() for program in given.skein or [ROOT / "build/skein"]]
    for part in set(given.parts) - set(PARTS):
        parser.error(f"there is no part {part}; choose among {', '.join(PARTS)}")
    for program in programs:
        if not os.access(program, os.X_OK):
            parser.error(f"cannot run {program}; scripts/build makes build/skein")
    numbers = given.duration, given.seeds, given.first, given.step, *given.scale
    if any(number is not None and number <= 0 for number in numbers):
        parser.error("--duration, --seeds, --scale, --from and --step must be above 0")
    clusters = [cluster.resolve() for cluster in given.cluster]
    if len(clusters) not in (0, 1, len(programs)):
        parser.error("give one --cluster, or one for each --skein")
    settings = Settings(
        programs=programs,
        cores=given.cores,
        hosts=given.hosts,
        cluster=clusters[0] if clusters else None,
        workers=given.workers,
        duration_s=given.duration or (5 if given.short else honest_load.FULL_DURATION_S),
        seeds=list(range(1, 1 + (given.seeds or (1 if given.short else honest_load.FULL_SEEDS)))),
        scales=given.scale,
        overrides=given.set,
        scenarios=given.scenario,
        elements=given.elements and given.elements.resolve(),
        short=given.short,
        out=given.out.resolve(),
        clusters=dict(zip(programs, clusters)),
        probe_s=given.probe,
        first_scale=given.first,
        step=given.step,
        only=given.only,
        functions=given.functions,
    )
    return [part for part in PARTS if part in given.parts or not given.parts], settings


def main() -> int:
    parts, settings = _parse()
    settings.out.mkdir(parents=True, exist_ok=True)
    for program in settings.programs:
        print(f"{settings.label(program)} is {program}")
    print(f"The emulator has cores {format_cores(settings.cores)}. Results and logs go to {settings.out}")

    honest_scales: dict[Path, float] = {}
    actions: dict[str, Callable[[], object]] = {
        "machine": lambda: machine.measure(settings),
        "honest-load": lambda: honest_scales.update(honest_load.measure(settings)),
        "usable-load": lambda: honest_load.measure(settings, honest_load.USABLE),
        "real-error": lambda: real_error.measure(settings, honest_scales),
        "real-load": lambda: real_load.measure(settings),
        "offline": lambda: variations.measure_offline(settings),
        "stages": lambda: stages.measure(settings),
        "scenarios": lambda: variations.measure_in_real_time(settings),
        "predictions": lambda: predictions.measure(settings),
        "torus": lambda: baselines.measure_torus(settings),
        "full-scan": lambda: baselines.measure_full_scan(settings),
    }
    status = 0
    for part in parts:
        try:
            actions[part]()
        except BenchError as error:
            print(f"bench/run: {part}: {error}", file=sys.stderr)
            status = 1
    return status
