#!/usr/bin/python3
"""Runs the tests that were added or touched since a commit many times, with a busy process on every core.

A change outside any test, such as to a fixture, counts for every test of its file.
Tests that need idle cores get them.
"""

import argparse
import contextlib
import os
import re
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
CORES = sorted(os.sched_getaffinity(0))
# Each matches a whole test, to the next line that is not indented.
PYTHON_TEST = re.compile(r"^(?:@.*\n(?:[ )].*\n)*)*def (test_\w+)\(.*\n(?:[ )].*\n|\n)*", re.MULTILINE)
CPP_TEST = re.compile(r"^(?:\w*TEST\w*|RC_GTEST_\w+)\(\s*(\w+,\s*\w+).*\n(?:[ }].*\n|\n)*", re.MULTILINE)
CTEST_ROW = re.compile(r"Test +#(\d+): (?:\w+/)?(\w+\.\w+)")


def git(*arguments: str) -> str:
    return subprocess.run(["git", *arguments], stdout=subprocess.PIPE, text=True, check=True).stdout


def changed_lines(base: str, file: str) -> set[int]:
    hunks = re.findall(r"^@@ \S+ \+(\d+),?(\d*)", git("diff", "--unified=0", base, "--", file), re.MULTILINE)
    return {int(first) + at for first, count in hunks for at in range(max(int(count or 1), 1))}


def touched(base: str, files: str, test: re.Pattern[str]) -> Iterator[tuple[str, str]]:
    """Gives each test's file and name."""
    untracked = git("ls-files", "--others", "--exclude-standard", "--", files).splitlines()
    for file in git("diff", "--name-only", "--diff-filter=d", base, "--", files).splitlines() + untracked:
        text, changed = Path(file).read_text(), changed_lines(base, file)
        spans = {
            found[1]: set(range(text.count("\n", 0, found.start()) + 1, text.count("\n", 0, found.end()) + 1))
            for found in test.finditer(text)
        }
        is_whole = file in untracked or not changed <= set().union(*spans.values())
        yield from ((file, name) for name, span in spans.items() if is_whole or span & changed)


@contextlib.contextmanager
def crowded() -> Iterator[None]:
    spin = ["setpriv", "--pdeathsig", "KILL", "sh", "-c", "while :; do :; done"]
    hogs = [
        subprocess.Popen(["taskset", "--cpu-list", str(core), *spin], start_new_session=True)
        for core in CORES
    ]
    try:
        yield
    finally:
        for hog in hogs:
            hog.kill()
            hog.wait()


def unit_tests_pass(names: list[str], times: int, are_alone: bool) -> bool:
    ctest = ["ctest", "--test-dir", "build", "--output-on-failure"]
    wanted = {re.sub(r",\s*", ".", name) for name in names}
    listing = subprocess.run([*ctest, "--show-only"], stdout=subprocess.PIPE, text=True, check=True).stdout
    numbers = [number for number, name in CTEST_ROW.findall(listing) if name in wanted]
    choice = ["-L", "alone"] if are_alone else ["-LE", "alone", "--parallel", str(len(CORES))]
    repeats = ["--repeat", f"until-fail:{times}", "-I", ",".join(["0,0,0", *numbers])]
    return not numbers or subprocess.run([*ctest, *choice, *repeats]).returncode == 0


def system_tests_pass(names: list[str], times: int, are_alone: bool) -> bool:
    pytest = [sys.executable, "-m", "pytest", "--quiet", f"--numprocesses={len(CORES)}", f"--repeat={times}"]
    passed, none_chosen = 0, 5
    choice = ["-m", "alone" if are_alone else "not alone"]
    return not names or subprocess.run([*pytest, *choice, *names]).returncode in (passed, none_chosen)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "base", nargs="?", default="HEAD", help="the commit before the change; by default HEAD"
    )
    parser.add_argument("--times", type=int, default=20)
    parser.add_argument("--list", action="store_true", help="only name the tests")
    options = parser.parse_args()
    os.chdir(ROOT)
    unit = [name for _, name in touched(options.base, "tests/unit/*.cc", CPP_TEST)]
    system = [
        f"{file}::{name}" for file, name in touched(options.base, "tests/system/test_*.py", PYTHON_TEST)
    ]
    print(*unit, *system, f"{len(unit)} unit and {len(system)} system tests", sep="\n", flush=True)
    if options.list or not unit + system:
        return 0
    subprocess.run(["scripts/test", "build"], check=True)
    results = []
    for are_alone in (False, True):
        with contextlib.nullcontext() if are_alone else crowded():
            results.append(unit_tests_pass(unit, options.times, are_alone))
            results.append(system_tests_pass(system, options.times, are_alone))
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
