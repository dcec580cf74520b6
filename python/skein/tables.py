"""skein's tables as pandas frames."""

from __future__ import annotations

from collections.abc import Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Any

if TYPE_CHECKING:
    import pandas

# These hold text even where it looks like a number, as an endpoint named 007 may, or is empty for long.
_TEXT_COLUMNS = """arm bucket bucket_to detail digest drop_rule endpoint exact_fate folder from
    handovers_digest host link measure node path reasons run satellite subject synthetic_digest to unit
    version""".split()


def read_table(path: Path, more_text: Sequence[str] = (), **reading: Any) -> Any:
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
        return _without_marks(table)
    read = table.read  # Each way of taking a chunk calls this.
    table.read = lambda nrows=None: _without_marks(read(nrows))
    return table


def _without_marks(frame: pandas.DataFrame) -> pandas.DataFrame:
    for column in frame.select_dtypes(exclude=["number", "bool"]):
        # A leading apostrophe is only there for spreadsheets.
        marked = [text for text in frame[column].unique() if isinstance(text, str) and text.startswith("'")]
        if marked:
            frame[column] = frame[column].replace({text: text[1:] for text in marked})
    return frame
