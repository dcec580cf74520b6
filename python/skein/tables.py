"""skein's tables as pandas frames."""

from __future__ import annotations

from collections.abc import Callable, Mapping, Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    import pandas

# For some columns, the value that each text stands for.
Meanings = Mapping[Any, Mapping[str, object]]

# These hold text even where it looks like a number, as an endpoint named 007 may, or is empty for long.
_TEXT_COLUMNS = """arm background bucket bucket_to detail digest drop_rule endpoint exact_fate folder from
    handovers_digest host link measure node path reasons run satellite subject synthetic_digest to unit
    version""".split()


def read_table(
    path: Path, more_text: Sequence[str] = (), meanings: Meanings | None = None, **reading: Any
) -> Any:
    """A frame, or with `chunksize` or `iterator` a reader of frames."""
    import pandas  # Only here, so that an application or a controller starts quickly, and needs none.

    table = pandas.read_csv(
        path,
        **{
            "dtype": dict.fromkeys([*_TEXT_COLUMNS, *more_text], str),
            "keep_default_na": False,
            "na_values": [""],
            "float_precision": "round_trip",
            **reading,
        },
    )
    if isinstance(table, pandas.DataFrame):
        return _as_meant(table, meanings or {})
    read = table.read  # Each way of taking a chunk calls this.
    table.read = lambda nrows=None: _as_meant(read(nrows), meanings or {})
    return table


def _as_meant(frame: pandas.DataFrame, meanings: Meanings) -> pandas.DataFrame:
    for column in frame.select_dtypes(exclude=["number", "bool"]):
        if column in meanings or any(map(_is_marked, frame[column].unique())):
            frame[column] = frame[column].map(_reader(meanings.get(column, {})))
    for level, column in enumerate(frame.index.names):
        if column is not None:
            frame = frame.rename(index=_reader(meanings.get(column, {})), level=level)
    return frame


def _is_marked(cell: object) -> bool:
    """A leading apostrophe is only there for spreadsheets."""
    return isinstance(cell, str) and cell.startswith("'")


def _reader(meanings: Mapping[str, object]) -> Callable[[Any], Any]:
    def read(cell: Any) -> Any:
        text = cell[1:] if _is_marked(cell) else cell
        return meanings.get(text, text)

    return read
