"""Runs a sweep, and reads its folder."""

from __future__ import annotations

import os
import warnings
from collections.abc import Iterable, Iterator, Mapping
from pathlib import Path
from typing import TYPE_CHECKING, Any, Literal

from . import arguments
from .arguments import PathLike, Settings
from .command import Command, SkeinWarning
from .result import Result
from .tables import read_table

if TYPE_CHECKING:
    import pandas

_FIRST_STATUS_OF_RUNS = 3  # Lower ones, but for 0, are the command's own failures.


class Sweep:
    """A sweep's folder. `exit_status` is None for one that was only opened."""

    def __init__(self, folder: PathLike, exit_status: int | None = None) -> None:
        self.folder = Path(folder).absolute()
        self.exit_status = exit_status

    def __repr__(self) -> str:
        return f"<skein.Sweep {self.folder}>"

    def table(
        self, name: Literal["runs", "values", "means", "attempts", "checks"], **reading: Any
    ) -> pandas.DataFrame:
        runs = self.folder / "sweep.csv"
        headings = list(read_table(runs, nrows=0))
        varied = [key for key in headings[1 : headings.index("verdict")] if key != "arm"]
        given = () if "dtype" in reading else read_table(runs, varied, usecols=varied).items()
        meanings = {key: arguments.untyped(texts.dropna()) for key, texts in given}
        file = runs if name == "runs" else self.folder / f"sweep-{name}.csv"
        return read_table(file, varied, meanings, **reading)

    def results(self) -> Iterator[tuple[dict[str, Any], Result]]:
        """Each run that counts: its row of the table "runs", and its result."""
        for row in self.table("runs").to_dict("records"):
            if row["counts"]:
                yield row, Result(self.folder / row["folder"])


def sweep(
    scenario: PathLike,
    out: PathLike,
    *,
    seeds: Iterable[int] | str | None = None,
    vary: Mapping[str, Iterable[object]] | None = None,
    set: Settings | None = None,
    progress: bool = False,
    **options: object,
) -> Sweep:
    """Does the runs that `out` lacks. `options` are those of `skein sweep`, such as until_counted=3."""
    given = {
        "out": os.path.abspath(out),
        "seeds": None if seeds is None else _listed(seeds),
        "vary": [f"{key}={_listed(values)}" for key, values in (vary or {}).items()],
        "set": set,
    }
    command = Command(["sweep", os.path.abspath(scenario), *arguments.options(given | options)], progress)
    status = command.wait()
    if status >= _FIRST_STATUS_OF_RUNS:
        warnings.warn(f"the sweep's exit status is {status}:\n{command.stdout}", SkeinWarning, stacklevel=2)
    elif status != 0:
        raise command.failure()
    return Sweep(out, status)


def _listed(values: Iterable[object]) -> str:
    return values if isinstance(values, str) else ",".join(map(arguments.typed, values))
