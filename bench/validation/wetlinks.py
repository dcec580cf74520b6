#!/usr/bin/python3
"""Holds `rain` against WetLinks: two Starlink dishes, each beside a rain gauge.

The data are those of Laniewski, Lanfer, Meijerink, van Rijswijk-Deij and Aschenbruck (TMA 2024), under
CC BY-SA 4.0. FOLDER is Preprocessed_Data of https://github.com/sys-uos/WetLinks.
"""

import argparse
import csv
import math
import statistics
import subprocess
import tempfile
from pathlib import Path

SITES = ("Osnabrück", "Enschede")  # The law is fitted to the first.
BANDS = ((0, 1), (1, 2), (2, 3), (3, 4), (4, 5), (5, 300))
SCENARIO = """
duration = "{seconds} s"
presets = ["iridium"]
time = {{ dilation = 0, epoch = "1 s" }}
endpoints = [
  {{ name = "dish", lat = 52.3, lon = 8, up_rate = "{dry} bit/s", down_rate = "{dry} bit/s" }},
  {{ name = "peer", lat = 52.3, lon = 9, up_rate = "10 Gbit/s", down_rate = "10 Gbit/s" }},
]
"""
SHOWER = """
[[events]]
at = "{second} s"
region = {{ lat = 52.3, lon = 8, radius = "10 km" }}
rain = "{rain} mm/h"
"""


def measured(file: Path, column: str) -> list[tuple[float, float]]:
    """Each test's rain in mm/h, and its rate."""
    with file.open(newline="") as text:
        rows = csv.DictReader(text)
        return [(float(row["rain"]), float(row[column])) for row in rows if row["rain"] and row[column]]


def emulated(skein: str, column: str, dry: float, rains: list[float]) -> list[float]:
    """The rate of a link in each of those rains."""
    showers = (SHOWER.format(second=second, rain=rain) for second, rain in enumerate(rains))
    ends = ("peer", "dish") if column == "download" else ("dish", "peer")
    with tempfile.TemporaryDirectory() as folder:
        scenario = Path(folder) / "rain.toml"
        scenario.write_text(SCENARIO.format(seconds=len(rains), dry=dry) + "".join(showers))
        table = subprocess.check_output([skein, "path", str(scenario), *ends, "--format", "rate"], text=True)
    return [float(row["rate_bps"]) for row in csv.DictReader(table.splitlines())]


def best_coefficient(wet: list[tuple[float, float]], dry: float) -> float:
    """The k of 1 / (1 + k sqrt(rain)) with the least absolute error."""
    choices = (step / 500 for step in range(300))
    return min(choices, key=lambda k: sum(abs(dry / (1 + k * math.sqrt(rain)) - rate) for rain, rate in wet))


def compare(skein: str, file: Path, column: str) -> None:
    tests = measured(file, column)
    dry = statistics.median(rate for rain, rate in tests if rain == 0)
    wet = [(rain, rate) for rain, rate in tests if rain > 0]
    rates = emulated(skein, column, dry, [rain for rain, _ in wet])
    print(f"\n{file.stem}, {column}: {dry / 1e6:.1f} Mbit/s when dry, best k {best_coefficient(wet, dry)}")
    print("    mm/h  tests  measured   skein  error")
    for low, high in BANDS:
        band = [at for at, (rain, _) in enumerate(wet) if low < rain <= high]
        real = statistics.median(wet[at][1] for at in band) / 1e6
        ours = statistics.median(rates[at] for at in band) / 1e6
        print(f"{low} to {high:3} {len(band):6} {real:9.1f} {ours:7.1f} {ours / real - 1:+6.0%}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--skein", default=str(Path(__file__).parents[2] / "build/skein"))
    options = parser.parse_args()
    for column in ("download", "upload"):
        for site in SITES:
            compare(options.skein, options.folder / f"analysis_data_{site}.csv", column)


if __name__ == "__main__":
    main()
