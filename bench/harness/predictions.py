"""Compares what `skein check` says of memory, and of the scale that fits, with real-time runs."""

import json
import subprocess
import tempfile
from pathlib import Path

from harness import variations
from harness.settings import BenchError, Settings
from harness.table import Table, heading, percent
from harness.trial import Trial, environment, run_trial

LONGEST_S = 10
SHARES = 0.8, 1, 1.25  # Of the scale that is said to fit.


def _cells(settings: Settings, program: Path, file: Path, scale: float) -> list[object]:
    duration = "--set", f"duration={min(settings.duration_s, LONGEST_S)}s"
    command = [str(program), "check", str(file), *(f"--set={each}" for each in settings.overrides), *duration]
    command += ["--scale", str(scale), *settings.placement(), "--json"]
    with tempfile.TemporaryDirectory(dir=settings.out) as store:
        done = subprocess.run(command, env=environment(Path(store)), capture_output=True, text=True)
    if done.returncode != 0:
        raise BenchError("".join(done.stderr.strip().splitlines()[-1:]) or "check failed")
    preview = json.loads(done.stdout)

    def run_at(tried: float) -> Trial:
        name = f"predictions-{file.stem}-{tried:g}"
        trial = run_trial(settings, program, file, name, "--scale", str(tried), *duration)
        trial.drop_tables()
        return trial

    said = sum(host["memory_bytes"] for host in preview["needs"])
    took = run_at(scale).over_hosts("peak_rss_bytes")
    most = preview["fit"]["most_scale"]
    releases = [run_at(share * most).summary["releases"] for share in SHARES if most]
    late = [percent(each["late"], each["total"]) for each in releases] or ["-"] * len(SHARES)
    return [f"{said / 1e9:.2f}", f"{took / 1e9:.2f}", f"{said / took - 1:+.0%}", most, *late]


def measure(settings: Settings) -> None:
    heading("Predictions")
    columns = "GB: said", "took", "error", "most scale", *(f"late at {share:g}" for share in SHARES)
    table = Table("scenario    ", "skein", "scale", *columns)
    for file, scale, program in variations.cases(settings):
        try:
            cells = _cells(settings, program, file, scale)
        except BenchError as error:
            cells = [*["-"] * (len(columns) - 1), error]
        table.add(file.stem, settings.label(program), f"{scale:g}", *cells)
