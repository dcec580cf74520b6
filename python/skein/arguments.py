"""Python's values as words of a command line."""

import datetime
import json
import os
import re
from collections.abc import Iterable, Mapping

PathLike = str | os.PathLike[str]
Settings = Mapping[str, object]

_PLAIN_TEXT = re.compile(r"[\w./+-]([\w./+ %:-]*[\w./%])?")


def typed(value: object) -> str:
    """As --set takes it. Plain text goes without quotes, since a sweep's tables show values as typed."""
    return value if isinstance(value, str) and _PLAIN_TEXT.fullmatch(value) else _toml(value)


def _toml(value: object) -> str:
    if isinstance(value, (str, os.PathLike)):
        return json.dumps(os.fspath(value), ensure_ascii=False).replace("\x7f", r"\u007f")
    if isinstance(value, Mapping):
        return "{" + ", ".join(f"{_toml(str(key))} = {_toml(each)}" for key, each in value.items()) + "}"
    if isinstance(value, Iterable):
        return "[" + ", ".join(map(_toml, value)) + "]"
    if isinstance(value, datetime.datetime):
        return value.isoformat()
    if hasattr(value, "__float__"):  # Numbers and flags, NumPy's too.
        return str(value).lower()
    raise TypeError(f'a scenario cannot hold {value!r}; write a quantity as text, like "20 ms"')


def assignments(settings: Settings) -> list[str]:
    return [f"{key}={typed(value)}" for key, value in settings.items()]


def options(given: Settings) -> list[str]:
    """until_counted=3 is --until-counted 3. True is a flag, a list repeats, and a dictionary is KEY=VALUE."""
    words = []
    for name, value in given.items():
        option = "--" + name.replace("_", "-")
        if isinstance(value, Mapping):
            value = assignments(value)
        if value is True:
            words.append(option)
        elif isinstance(value, Iterable) and not isinstance(value, str):
            words += [f"{option}={each}" for each in value]
        elif value is not None and value is not False:
            words.append(f"{option}={value}")
    return words
