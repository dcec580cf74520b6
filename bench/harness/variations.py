"""Runs the variations of Halyard in bench/scenarios, so that skein is not tuned to one file."""

from pathlib import Path

from harness import scenario_files
from harness.honest_load import LoadTable
from harness.settings import BenchError, Settings
from harness.table import Table, heading, millions, percent
from harness.trial import run_trial

LONGEST_OFFLINE_S = 10


def cases(settings: Settings) -> list[tuple[Path, float, Path]]:
    files = scenario_files.chosen(settings, scenario_files.variations())
    scales = settings.scales or [1.0]
    return [(file, scale, program) for file in files for scale in scales for program in settings.programs]


def measure_offline(settings: Settings) -> None:
    duration_s = min(settings.duration_s, LONGEST_OFFLINE_S)
    heading(f"Scenarios offline: {duration_s:g} s of each")
    chosen = cases(settings)
    costs = "CPU ns a hop", "M hops/s", "hops a packet", "delivered", "handovers", "peak GB"
    table = Table("scenario    ", "skein", "scale", *costs, "outcome")
    for file, scale, program in chosen:
        leading = file.stem, settings.label(program), f"{scale:g}"
        options = "--offline", "--scale", str(scale), "--set", f"duration={duration_s}s"
        try:
            trial = run_trial(settings, program, file, f"offline-{file.stem}-{scale:g}", *options)
        except BenchError as error:
            table.add(*leading, *["-"] * len(costs), error)
            continue
        summary, synthetic = trial.summary, trial.summary["synthetic"]
        table.add(
            *leading,
            f"{1e9 * trial.over_hosts('cpu_s') / max(1, synthetic['hops']):.1f}",
            millions(synthetic["hops"] / (summary["wall_s"] - summary["startup_s"])),
            f"{synthetic['hops'] / max(1, synthetic['offered']):.1f}",
            percent(synthetic["delivered"], synthetic["offered"], 2),
            summary["handovers"]["total"],
            f"{trial.over_hosts('peak_rss_bytes') / 1e9:.2f}",
            summary["verdict"],
        )


def measure_in_real_time(settings: Settings) -> None:
    heading(f"Scenarios in real time: {settings.duration_s:g} s of each")
    chosen = cases(settings)
    table = LoadTable("scenario    ", "skein", "scale")
    for file, scale, program in chosen:
        leading = file.stem, settings.label(program), f"{scale:g}"
        try:
            trial = run_trial(settings, program, file, f"{file.stem}-{scale:g}", "--scale", str(scale))
        except BenchError as error:
            table.add_failure(error, *leading)
            continue
        trial.drop_tables()
        failed = [f"{app['name']} failed" for app in trial.summary["apps"] if app["failed"]]
        stopped = ["stopped early"] if trial.summary["stopped"] else []
        table.add_trial(trial, "; ".join([trial.summary["verdict"], *stopped, *failed]), *leading)
