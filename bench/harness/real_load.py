"""The most real traffic that one host carries in a valid run: iperf3 from servers to terminals."""

from pathlib import Path
from typing import NamedTuple

from harness import scenario
from harness.settings import BenchError, Settings
from harness.table import Table, heading, percent
from harness.trial import Trial, run_trial

LONGEST_S = 10
START_S = 1
UDP_HEADERS = 28


class Load(NamedTuple):
    name: str
    flows: int
    udp_bytes: int | None  # None for TCP.
    ladder_gbps: list[float]  # Of all flows together.


LOADS = [
    Load("tcp-1", 1, None, [0.5, 1, 2, 3, 4, 6, 8]),
    Load("tcp-8", 8, None, [0.5, 1, 2, 3, 4, 6, 8, 12]),
    Load("udp-1", 1, 1500, [0.5, 1, 1.5, 2, 3]),
    Load("udp-8", 8, 1500, [0.5, 1, 2, 3, 4, 6, 8]),
    Load("tcp-64", 64, None, [1, 2, 4, 6, 8, 10, 12]),
    Load("udp-64", 64, 1500, [1, 2, 4, 6, 8, 12]),
    Load("small-8", 8, 100, [0.05, 0.1, 0.2, 0.3, 0.4, 0.6]),
    Load("small-64", 64, 100, [0.1, 0.2, 0.4, 0.6, 0.8, 1]),
]


def _scenario(load: Load, gbps: float) -> scenario.Scenario:
    """Under a frozen sky, where only the terminals' links, or UDP's own pace, limit a flow."""
    flow_bps = round(gbps * 1e9 / load.flows)
    command = "iperf3 --client server{} --reverse --time $SKEIN_DURATION_S"
    if load.udp_bytes:
        payload = load.udp_bytes - UDP_HEADERS
        command += f" --udp --length {payload} --bitrate {flow_bps * payload // load.udp_bytes}"
    link = f"{2 * flow_bps if load.udp_bytes else flow_bps} bit/s"
    ample = {"rate": "100 Gbit/s", "queue": "20 ms"}
    flows = range(load.flows)
    return {
        "name": load.name,
        "shells": scenario.load(scenario.HALYARD)["shells"][:1],
        "time": {"dilation": 0},
        "satellite": ample,
        "isl": ample,
        "gateway": ample,
        "terminal": {"up_rate": link, "down_rate": link, "queue": "20 ms", "rate_at_min_elevation": "100 %"},
        "gateways": [{"name": "gateway", "lat": 50, "lon": 9}],
        "endpoints": [{"name": f"server{n}", "gateway": "gateway", "ground_delay": "1 ms"} for n in flows]
        + [{"name": f"user{n}", "lat": 50, "lon": 8 - n / 10} for n in flows],
        "apps": [{"on": f"server{n}", "command": "iperf3 --server"} for n in flows]
        + [{"on": f"user{n}", "start": f"{START_S} s", "command": command.format(n)} for n in flows],
    }


def _bytes_to_users(trial: Trial) -> int:
    """Reads the columns by place, which is several times as fast as by name."""
    with (trial.folder / "packets.csv").open() as file:
        rows = (line.split(",", 11) for line in file)
        return sum(int(row[6]) for row in rows if row[10] == "delivered" and row[2].startswith("user"))


def _climb(settings: Settings, table: Table, load: Load, seconds: float) -> None:
    """Each program goes up the ladder until it has a run that is not valid."""
    climbing = list(settings.programs)
    for gbps in settings.scales or load.ladder_gbps:
        file = scenario.write(_scenario(load, gbps), settings.out / "scenarios" / f"{load.name}.toml")
        runs = [(seed, program) for seed in settings.seeds for program in climbing]
        failed = {
            program for seed, program in runs if not _run(settings, table, program, file, gbps, seed, seconds)
        }
        climbing = [program for program in climbing if settings.scales or program not in failed]


def _run(
    settings: Settings, table: Table, program: Path, file: Path, gbps: float, seed: int, seconds: float
) -> bool:
    leading = file.stem, settings.label(program), f"{gbps:g}"
    options = "--set", f"duration={START_S + seconds}s", "--set", f"seed={seed}"
    try:
        trial = run_trial(settings, program, file, f"{file.stem}-{gbps:g}-{seed}", *options)
    except BenchError as error:
        table.add(*leading, *["-"] * 4, error)
        return False
    real = trial.summary["real"]
    carried = f"{8e-9 * _bytes_to_users(trial) / seconds:.2f}", f"{real['delivered'] / seconds / 1e3:.0f}"
    trial.drop_tables()
    has_failed = any(app["failed"] for app in trial.summary["apps"])
    outcome = "an application failed" if has_failed else trial.summary["verdict"]
    table.add(
        *leading, *carried, percent(real["late"], real["delivered"]), real["error_p99_ns"] // 1000, outcome
    )
    return bool(outcome == "valid")


def measure(settings: Settings) -> None:
    seconds = min(settings.duration_s, LONGEST_S)
    heading(f"Real traffic: {seconds:g} s of each load")
    table = Table("load   ", "skein", "asked", "Gbit/s", "k packets/s", "late real", "p99 us", "outcome")
    for load in LOADS:
        if not settings.scenarios or load.name in settings.scenarios:
            _climb(settings, table, load, seconds)
