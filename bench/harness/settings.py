"""What the command line chose, shared by every part."""

import os
import tomllib
from dataclasses import dataclass, field, replace
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]


class BenchError(Exception):
    """A measurement could not be made. The message is for the user."""


def parse_cores(text: str) -> list[int]:
    cores: set[int] = set()
    for span in text.split(","):
        first, _, last = span.partition("-")
        cores.update(range(int(first), int(last or first) + 1))
    if not cores:
        raise ValueError(text)
    return sorted(cores)


def format_cores(cores: list[int]) -> str:
    if len(cores) > 1 and cores[-1] - cores[0] == len(cores) - 1:
        return f"{cores[0]}-{cores[-1]}"
    return ",".join(map(str, cores))


@dataclass(frozen=True)
class Settings:
    programs: list[Path]
    cores: list[int]
    hosts: int
    cluster: Path | None
    workers: int | None
    duration_s: float
    seeds: list[int]
    scales: list[float]
    overrides: list[str]
    scenarios: list[str]
    elements: Path | None
    short: bool
    out: Path
    clusters: dict[Path, Path] = field(default_factory=dict)  # For programs whose hosts are not `cluster`'s.
    probe_s: float = 0  # The length of a search's first runs. 0 for none.
    first_scale: float = 1
    step: float = 0.05
    only: str | None = None  # "instructions" or "time".
    functions: bool = False

    def of(self, program: Path) -> "Settings":
        """A client talks only to hosts of its own version."""
        return replace(self, cluster=self.clusters.get(program, self.cluster))

    def placement(self) -> list[str]:
        """The options of `skein run` that say where it runs."""
        hosts = ["--cluster", str(self.cluster)] if self.cluster else ["--hosts", str(self.hosts)]
        workers = ["--workers", str(self.workers)] if self.workers else []
        return ["--cores", format_cores(self.cores), *hosts, *workers]

    def host_names(self) -> list[str]:
        if self.cluster:
            return [host["name"] for host in tomllib.loads(self.cluster.read_text())["hosts"]]
        return [f"h{index}" for index in range(self.hosts)]

    def spare_cores(self) -> set[int]:
        """Where the harness's own work disturbs the emulator least."""
        allowed = os.sched_getaffinity(0)
        return allowed - set(self.cores) or allowed

    def label(self, program: Path) -> str:
        return chr(ord("A") + self.programs.index(program))
