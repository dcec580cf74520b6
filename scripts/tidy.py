#!/usr/bin/python3
"""Usage: scripts/tidy.py BUILD-FOLDER FILE...

Runs clang-tidy on the files, as that build compiles them. A unit that was clean is not read again until it,
a file that it includes, its options or the checks change.
The marks are in ~/.cache/skein-tidy, which may be deleted.
"""

import functools
import hashlib
import json
import os
import shlex
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
MARKS = Path(os.environ.get("XDG_CACHE_HOME", Path.home() / ".cache")) / "skein-tidy"
TIDY = [
    *(
        "clang-tidy",
        "--quiet",
        "--extra-arg=-fno-caret-diagnostics",
        "--extra-arg=-Wno-unknown-warning-option",
    ),
    "--extra-arg=-Wno-pragma-once-outside-header",
]


def in_any_checkout(text: bytes) -> bytes:
    return text.replace(os.fsencode(ROOT), b"")


@functools.cache
def digest_of(path: Path) -> bytes:
    return hashlib.sha256(in_any_checkout(os.fsencode(path) + path.read_bytes())).digest()


@functools.cache
def checks() -> bytes:
    version = subprocess.run(["clang-tidy", "--version"], capture_output=True, check=True).stdout
    return version + digest_of(ROOT / ".clang-tidy") + digest_of(Path(__file__).resolve())


def mark_of(unit: dict[str, str]) -> Path | None:
    """None if the compiler cannot list what the unit includes; clang-tidy then says why."""
    words = shlex.split(unit["command"])
    listing = [*words[: words.index("-o")], "-M", "-MT", "unit", unit["file"]]
    rule = subprocess.run(listing, cwd=unit["directory"], capture_output=True, text=True)
    if rule.returncode != 0:
        return None
    files = shlex.split(rule.stdout.replace("\\\n", " "))[1:]
    contents = b"".join(digest_of(Path(unit["directory"], file)) for file in files)
    return MARKS / hashlib.sha256(checks() + in_any_checkout(unit["command"].encode()) + contents).hexdigest()


def is_clean(build: str, file: str, unit: dict[str, str] | None) -> bool:
    mark = mark_of(unit) if unit else None
    if mark and mark.exists():
        return True
    leniency = ["--checks=-bugprone-suspicious-include"] if file.endswith(".cxx") else []
    done = subprocess.run(
        [*TIDY, *leniency, "-p", build, file], stdout=subprocess.PIPE, stderr=subprocess.STDOUT
    )
    sys.stdout.buffer.write(done.stdout)
    if mark and done.returncode == 0:
        mark.touch()
    return done.returncode == 0


def main(build: str, *named: str) -> int:
    units = {unit["file"]: unit for unit in json.loads(Path(build, "compile_commands.json").read_text())}
    files = [str(Path(name).resolve()) for name in named]
    MARKS.mkdir(parents=True, exist_ok=True)
    with ThreadPoolExecutor(int(os.environ.get("SKEIN_JOBS", len(os.sched_getaffinity(0))))) as pool:
        return 0 if all(list(pool.map(lambda file: is_clean(build, file, units.get(file)), files))) else 1


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
