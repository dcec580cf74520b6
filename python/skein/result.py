"""What a run leaves."""

from __future__ import annotations

import json
import warnings
from pathlib import Path
from typing import TYPE_CHECKING, Any

from . import arguments
from .command import Command, Json, SkeinWarning
from .tables import read_table

if TYPE_CHECKING:
    import pandas


class Result:
    """A result's folder. `summary` is its summary.json, or for a new run all that `run --json` printed."""

    def __init__(self, folder: arguments.PathLike, summary: Json | None = None) -> None:
        self.folder = Path(folder).absolute()
        self.summary: Json = summary or json.loads((self.folder / "summary.json").read_bytes())

    def __repr__(self) -> str:
        return f"<skein.Result {self.verdict}: {self.folder}>"

    @property
    def verdict(self) -> str:
        return str(self.summary["verdict"])

    @property
    def exit_status(self) -> int | None:
        """That of `skein run`. None for a result that was opened from its folder."""
        return self.summary.get("exit_status")

    @property
    def tables(self) -> list[str]:
        return sorted(path.stem for path in self.folder.glob("*.csv"))

    def table(self, name: str, **reading: Any) -> pandas.DataFrame:
        """Such as table("packets"). Other arguments go to pandas.read_csv, as `usecols` and `nrows` do."""
        if name not in self.tables:
            raise KeyError(f"the result has no table {name}; choose from {', '.join(self.tables)}")
        return read_table(self.folder / f"{name}.csv", **reading)

    def output(self, app: str) -> str:
        """What an application printed."""
        return (self.folder / "apps" / f"{app}.out").read_text(encoding="utf-8", errors="replace")

    def replay(self, **options: object) -> Json:
        """What `skein replay --json` prints."""
        command = Command(["replay", str(self.folder), "--json", *arguments.options(options)])
        answer = command.answer()
        if status := command.wait():
            warnings.warn(f"the replay's exit status is {status}", SkeinWarning, stacklevel=2)
        return answer
