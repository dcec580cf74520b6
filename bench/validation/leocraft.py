#!/usr/bin/env python3
"""Compares the stretch in demands.csv with LEOCraft's published medians, for each of its designs."""

import argparse
import csv
import itertools
import math
import statistics
import subprocess
import tempfile
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]
PUBLISHED = REPOSITORY / "tests/data/leocraft"
CLASSES = ["NS", "EW", "NESW", "LG", "HG"]
EARTH_M, GM = 6_378_135, 6.67408e-11 * 5.9722e24

# Its stations use any satellite in range and never relay, as such a gateway does. Its range is that over a
# flat Earth. Small packets on fast links make a delay all propagation.
SETTINGS = """\
duration = "100 ms"
time = {{start = 2000-01-01T00:00:00Z, dilation = 0}}
shells = [{{name = "s", elements = "shell.csv", planes = {planes}, per_plane = {per_plane}}}]
gateway = {{antennas = 250, max_range = "{range_km} km", relay = false}}
gateways = [{{file = "stations.csv"}}]
traffic = [{{matrix = "pairs.csv", size = "20 B"}}]
"""


def read(path: Path) -> list[dict[str, str]]:
    return list(csv.DictReader(path.read_text(encoding="utf-8").splitlines()))


def designs() -> list[dict[str, float]]:
    return [{key: float(cell) for key, cell in row.items()} for row in read(PUBLISHED / "stretch.csv")]


def places() -> list[tuple[float, float]]:
    return [
        (float(row["latitude_degree"]), float(row["longitude_degree"]))
        for row in read(PUBLISHED / "cities.csv")
    ]


def write_scenario(folder: Path, design: dict[str, float]) -> Path:
    """Every odd plane is shifted by a share of the gap between satellites, which no Walker phasing does."""
    planes, per_plane = int(design["S0_o"]), int(design["S0_n"])
    turns = 86_400 / (2 * math.pi * math.sqrt((EARTH_M + 1e3 * design["S0_h_km"]) ** 3 / GM))
    shell = "NORAD_CAT_ID,EPOCH,MEAN_MOTION,ECCENTRICITY,INCLINATION,RA_OF_ASC_NODE,"
    shell += "ARG_OF_PERICENTER,MEAN_ANOMALY,BSTAR\n"
    for number in range(planes * per_plane):
        plane, slot = divmod(number, per_plane)
        node, anomaly = 360 * plane / planes, 360 * (slot + plane % 2 * design["S0_p"] / 100) / per_plane
        shell += f"{number + 1},2000-01-01T00:00:00,{turns},1e-7,{design['S0_i']},{node},0,{anomaly},0\n"
    stations = [f"g{number},{lat},{lon}\n" for number, (lat, lon) in enumerate(places())]
    pairs = [f"g{a},g{b},40\n" for a, b in itertools.combinations(range(len(stations)), 2)]
    (folder / "shell.csv").write_text(shell)
    (folder / "stations.csv").write_text("".join(["name,lat,lon\n", *stations]))
    (folder / "pairs.csv").write_text("".join(["from,to,rate_kbps\n", *pairs]))
    range_km = design["S0_h_km"] / math.sin(math.radians(design["S0_e"]))
    (folder / "leocraft.toml").write_text(
        SETTINGS.format(planes=planes, per_plane=per_plane, range_km=range_km)
    )
    return folder / "leocraft.toml"


def class_of(a: tuple[float, float], b: tuple[float, float], distance_m: float) -> str:
    if not 2e6 <= distance_m <= 8e6:
        return "LG" if distance_m < 2e6 else "HG"
    slope = math.degrees(math.atan2(abs(a[0] - b[0]), abs(a[1] - b[1])))
    return "NS" if slope > 75 else "EW" if slope < 15 else "NESW"


def medians(result: Path) -> dict[str, float]:
    """Of each class of pairs, over those that have a path."""
    at = places()
    stretches: dict[str, list[float]] = {name: [] for name in CLASSES}
    for row in read(result / "demands.csv"):
        if row["stretch"]:
            a, b = (at[int(row[end][1:])] for end in ("from", "to"))
            stretches[class_of(a, b, float(row["distance_m"]))].append(float(row["stretch"]))
    return {name: statistics.median(some) for name, some in stretches.items() if some}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--skein", default=REPOSITORY / "build/skein")
    skein = parser.parse_args().skein
    print("inclination,elevation,class,leocraft,skein,error_percent")
    for design in designs():
        with tempfile.TemporaryDirectory() as name:
            folder = Path(name)
            command = [skein, "run", write_scenario(folder, design), "--offline", "--out", folder / "out"]
            subprocess.run(command, check=True, capture_output=True)
            for kind, ours in medians(folder / "out").items():
                theirs = design[f"{kind}_sth"]
                where = f"{design['S0_i']:g},{design['S0_e']:g},{kind}"
                print(f"{where},{theirs:.4f},{ours:.4f},{100 * (ours / theirs - 1):.2f}", flush=True)


if __name__ == "__main__":
    main()
