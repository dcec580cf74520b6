#!/usr/bin/python3
"""Compares what a matrix delivers with a linear program's optimum. Needs python3-scipy."""

import argparse
import csv
import random
import subprocess
import tempfile
from pathlib import Path

from scipy.optimize import linprog
from scipy.sparse import dok_matrix, eye, hstack

REPOSITORY = Path(__file__).resolve().parents[2]
CITIES = ["Tokyo", "New York", "Mexico City", "Mumbai", "Sao Paulo", "Cairo", "Paris", "Sydney"]
# The sky stands still, so that one program describes the whole run.
SETTINGS = """\
duration = "{seconds} s"
time.dilation = 0
shells = [{{name = "s", altitude = "1200 km", inclination = 53, planes = 12, per_plane = 12, phasing = 1}}]
isl = {{rate = "5 Mbit/s", queue = "5 ms"}}
gateway = {{rate = "100 Mbit/s", min_elevation = 10}}
routing = {{period = "500 ms", balance = {balance}}}
record.loads = true
traffic = [{{matrix = "tm.csv", size = "200 B"}}]
"""


def read(path: Path) -> list[dict[str, str]]:
    return list(csv.DictReader(path.read_text().splitlines()))


def write_scenario(folder: Path, mbps: float, balance: bool, seconds: int = 10) -> Path:
    """A few demands are far larger than the rest."""
    draws = random.Random(1)
    shares = {(a, b): draws.expovariate(1) ** 2 for a in CITIES for b in CITIES if a != b}
    rows = [f"{a},{b},{mbps * share / sum(shares.values())}\n" for (a, b), share in shares.items()]
    (folder / "tm.csv").write_text("".join(["from,to,rate_mbps\n", *rows]))
    text = SETTINGS.format(seconds=seconds, balance=str(balance).lower())
    text += "".join(f'[[gateways]]\nname = "{city}"\ncity = "{city}"\n' for city in CITIES)
    (folder / "matrix.toml").write_text(text)
    return folder / "matrix.toml"


def delivered_mbps(result: Path) -> float:
    return sum(int(row["delivered_bps"]) for row in read(result / "demands.csv")) / 1e6


def optimum_mbps(result: Path) -> float:
    """The most of the offered demands that could arrive, if each link may carry any amount up to its rate."""
    demands = read(result / "demands.csv")
    rates = {(row["from"], row["to"]): float(row["rate_bps"]) / 1e6 for row in read(result / "loads.csv")}
    links = [link for link in rates if link[0] != link[1]]
    nodes = {node: at for at, node in enumerate({end: 0 for link in links for end in link})}
    # The variables are what each link carries from each city, and then what each demand delivers.
    flows = len(CITIES) * len(links)
    balance = dok_matrix((len(CITIES) * len(nodes), flows + len(demands)))
    arcs = [(city, a, b) for city in CITIES for a, b in links]
    arcs += [(row["from"], row["to"], row["from"]) for row in demands]
    for column, (city, a, b) in enumerate(arcs):
        for end, sign in (a, -1), (b, 1):
            balance[CITIES.index(city) * len(nodes) + nodes[end], column] = sign
    answer = linprog(
        [0] * flows + [-1] * len(demands),
        A_ub=hstack([eye(len(links))] * len(CITIES) + [dok_matrix((len(links), len(demands)))]),
        b_ub=[rates[link] for link in links],
        A_eq=balance,
        b_eq=[0] * balance.shape[0],
        bounds=[(0, None)] * flows + [(0, int(row["offered_bps"]) / 1e6) for row in demands],
    )
    return float(-answer.fun)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--skein", default=REPOSITORY / "build/skein")
    skein = parser.parse_args().skein
    print("offered_mbps,balance,delivered_mbps,optimum_mbps")
    for mbps in 10, 50, 100, 200, 400, 800:
        for balance in False, True:
            with tempfile.TemporaryDirectory() as name:
                scenario, out = write_scenario(Path(name), mbps, balance), Path(name) / "out"
                subprocess.run(
                    [skein, "run", scenario, "--offline", "--out", out], check=True, capture_output=True
                )
                print(f"{mbps},{balance},{delivered_mbps(out):.2f},{optimum_mbps(out):.2f}", flush=True)


if __name__ == "__main__":
    main()
