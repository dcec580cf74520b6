"""Leases cores to tests that run side by side.

A test owns one core, and may borrow the next three, so skein plans for a small machine and no two tests pin
their threads alike. One marked `busy` owns all four. One marked `alone` does too, or as many as its mark
names: `alone(cores=8)`. It borrows none, and runs beside no test that does. A test that makes faults or
counts on its hosts' pace is `alone` without saying so.
"""

import contextlib
import os
import socket
import time

import pytest

SEEN = 4
IMPLY_ALONE = {"faults", "no_moves"}
MACHINE = sorted(os.sched_getaffinity(0))


def take(name):
    """Holds a name among this run's tests until the result is closed. Gives None if another holds it."""
    claim = socket.socket(socket.AF_UNIX)
    try:
        claim.bind(f"\0skein-tests-{os.environ.get('PYTEST_XDIST_TESTRUNUID', os.getpid())}-{name}")
    except OSError:
        claim.close()
        return None
    return claim


@contextlib.contextmanager
def lease(count):
    """One test at a time gathers its cores, so that one which needs several is not passed for ever."""
    while not (turn := take("turn")):
        time.sleep(0.02)
    with contextlib.ExitStack() as claims:
        owned = []
        with turn:
            while True:
                for core in MACHINE:
                    if len(owned) < count and (claim := take(core)):
                        claims.enter_context(claim)
                        owned.append(core)
                if len(owned) == count:
                    break
                time.sleep(0.02)
        yield owned


def with_borrowed(owned):
    after = MACHINE.index(max(owned)) + 1
    others = [core for core in MACHINE[after:] + MACHINE[:after] if core not in owned]
    return owned + others[: max(SEEN - len(owned), 0)]


def mark_if_alone(item):
    marks = {mark.name for mark in item.iter_markers()}
    if marks & IMPLY_ALONE and "alone" not in marks:
        item.add_marker("alone")


def cores_to_own(item):
    wishes = [
        mark.kwargs.get("cores", SEEN) for mark in item.iter_markers() if mark.name in ("busy", "alone")
    ]
    return min(max(wishes, default=1), len(MACHINE))


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_protocol(item):
    with lease(cores_to_own(item)) as owned:
        seen = owned if item.get_closest_marker("alone") else with_borrowed(owned)
        for thread in os.listdir("/proc/self/task"):
            with contextlib.suppress(ProcessLookupError):
                os.sched_setaffinity(int(thread), seen)
        yield
