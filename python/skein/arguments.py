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


def untyped(texts: Iterable[str]) -> dict[str, object]:
    """Undoes typed() for one key's values. Numbers stay text unless all survive, as 1.10 and 007 do not."""
    values: dict[str, object] = {}
    for text in texts:
        try:
            values[text] = json.loads(text)
        except ValueError:
            values[text] = text
    if all(isinstance(value, (int, float)) and typed(value) == text for text, value in values.items()):
        return values
    return {text: value if isinstance(value, str) else text for text, value in values.items()}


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
            words += [word for each in value for word in _option_with(option, each)]
        elif value is not None and value is not False:
            words += _option_with(option, value)
    return words


def _option_with(option: str, value: object) -> list[str]:
    """After a bare "=", the command would take the next word for the value."""
    return [option, ""] if str(value) == "" else [f"{option}={value}"]
