"""A lead with real applications, and what a lead refuses."""

import contextlib
import csv
import ctypes
import os
import random
import time
from pathlib import Path

import pytest
from support.congestion import congested_scenario
from support.offline import MS, world
from support.program import BAD_INPUT, FINISHED, LATE
from support.scenario import background_load, scenario

PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT, ALL_THREADS = 17, 0x4206, 0x4207, 0x40000000
PINGS = [{"on": "london", "command": "ping -q -i 0.01 new-york"}]
COLUMNS = ("id", "from", "to", "sent_ns", "due_ns", "fate", "detail", "node", "hops", "bucket")


@contextlib.contextmanager
def stopped_background(skein):
    """Stops the threads of this test's run that run the background, and no others."""
    tasks = (task for pid in skein.processes() for task in Path(f"/proc/{pid}/task").glob("*"))
    threads = []
    for task in tasks:
        with contextlib.suppress(OSError):
            threads += [int(task.name)] * ((task / "comm").read_text() == "skein-ahead\n")
    assert threads
    ptrace = ctypes.CDLL(None).ptrace
    for thread in threads:
        if ptrace(PTRACE_SEIZE, thread, None, None) != 0:
            pytest.skip("this machine does not let a test stop one thread")
        ptrace(PTRACE_INTERRUPT, thread, None, None)
        os.waitpid(thread, ALL_THREADS)
    try:
        yield
    finally:
        for thread in threads:
            ptrace(PTRACE_DETACH, thread, None, None)


def run_with_a_stall(skein, lead, stall_s):
    run = skein.start_run(
        scenario(duration="3 s", apps=PINGS, background={"lead": lead}, **background_load())
    )
    skein.wait_for_run_time(run, 0.3)
    with stopped_background(skein):
        time.sleep(stall_s)
    result = run.result()
    with (result.folder / "waits.csv").open() as file:
        left = min(int(row["lead_left_ns"]) for row in csv.DictReader(file) if row["lead_left_ns"])
    assert left == result.summary["hosts"][0]["waits"]["least_lead_left_ns"]
    return result, left


@pytest.mark.alone
def test_no_stall_of_the_background_reaches_a_real_packet(skein):
    result, left = run_with_a_stall(skein, "2 s", 0.5)
    assert 0 < left < 1600 * MS
    assert result.summary["real"]["delivered"] > 200
    assert max(row["released_ns"] - row["due_ns"] for row in result.packets) < 100 * MS


@pytest.mark.alone
def test_a_run_is_late_once_its_background_has_used_up_the_lead(skein):
    result, left = run_with_a_stall(skein, "50 ms", 0.5)
    assert left < -400 * MS
    assert result.summary["verdict"] == "late"
    assert "used up its lead" in str(result.summary["blame"])
    assert skein("replay", result.folder, "--json", expect=LATE).json()["identical"]


def answers(folder):
    with (folder / "packets.csv").open() as file:
        return [[row[column] for column in COLUMNS] for row in csv.DictReader(file)]


@pytest.mark.parametrize("hot", ["0 %", "80 %"])
def test_a_real_time_run_equals_its_replay_and_with_all_hot_the_exact_model(skein, hot):
    settings = congested_scenario(random.Random(hot), seconds=4)
    result = skein.run({**settings, "background": {"lead": "500 ms", "hot": hot}})
    assert result.summary["real"]["queue_full"] > 0
    assert skein("replay", result.folder, "--json", expect=FINISHED).json()["identical"]
    if hot == "0 %":
        skein("replay", result.folder, "--exact", "--out", "exact", expect=FINISHED)
        assert answers(skein.folder / "exact") == answers(result.folder)


def test_a_run_that_is_stopped_early_equals_its_replay(skein):
    run = skein.start_run(
        scenario(duration="60 s", apps=PINGS, background={"lead": "1 s"}, **background_load())
    )
    skein.wait_for_run_time(run, 0.3)
    skein("stop")
    result = run.result()
    assert skein("replay", result.folder, "--json", "--out", "again", expect=FINISHED).json()["identical"]


USERS = {
    "terminals": [{"name": "u", "count": 2, "lat": 47, "lon": 7, "radius": "50 km"}],
    "traffic": [{"from": "gateway", "to": "u", "model": "bulk"}],
}


@pytest.mark.parametrize(
    "settings, options, cause",
    [
        (USERS, (), "users that back off"),
        (
            {"cells": [{"members": "a", "up_rate": "9 Mbit/s", "down_rate": "9 Mbit/s"}]},
            (),
            "a cell's members",
        ),
        ({"routing": {"controller": "cat"}}, (), "a controller"),
        ({"record": {"loads": True}}, (), "record.loads"),
        ({"handover": {"by_apps": True}}, (), "handover.by_apps"),
        ({}, ("--set", "background.lead=5ms"), "too short"),
    ],
)
def test_what_a_lead_would_get_wrong_is_refused(skein, settings, options, cause):
    file = skein.write(world(background={"lead": "1 s"}, **settings))
    assert cause in skein("run", file, "--offline", *options, expect=BAD_INPUT).stderr
