"""A run's count of handovers ends where the run does, however long its applications take to exit."""

import pandas
from support.program import FINISHED, Result
from support.scenario import scenario
from support.view import ANY_PORT, View
from support.waiting import wait_until

TABLES = "handovers", "handovers_after_end"


def test_handovers_in_the_grace_are_not_counted(skein):
    apps = [
        {"on": "london", "name": "call", "command": "until [ -e ready ]; do sleep 0.1; done; sleep 1"},
        {"on": "new-york", "command": "trap 'sleep 1.5' INT; touch ready; sleep 600"},
    ]
    time = {"dilation": 150, "epoch": "100 ms"}
    settings = scenario(duration="60 s", grace="30 s", time=time, handover={"policy": "spread"})
    result = skein.run({**settings, "end_with": "call", "apps": apps})
    before, after = (
        [row["time_ns"] for row in result.table(name) if row["from"] != row["to"]] for name in TABLES
    )
    assert max(before) < result.summary["stopped"]["time_ns"] <= min(after)
    assert result.summary["handovers"]["total"] == len(before)


def test_a_handover_at_the_very_end_is_listed_apart(skein):
    settings = scenario(duration="3 s", time={"dilation": 15}, handover={"policy": "spread"})
    result = skein.run(settings, "--offline")
    before, after = ([row["time_ns"] for row in result.table(name)] for name in TABLES)
    assert len(before) == result.summary["handovers"]["total"] > 0 and set(after) == {3_000_000_000}


def test_a_sweeps_digest_leaves_them_out_too(skein):
    apps = [
        {"on": "london", "name": "call", "command": "until [ -e ready ]; do sleep 0.1; done"},
        {"on": "new-york", "command": "trap 'sleep 4' INT; touch ready; sleep 600"},
    ]
    settings = scenario(duration="60 s", grace="30 s", time={"dilation": 5}, handover={"policy": "spread"})
    skein(
        "sweep",
        skein.write({**settings, "end_with": "call", "apps": apps}),
        "--out",
        "study",
        expect=FINISHED,
    )
    [result] = map(Result, skein.folder.glob("study/runs/*/"))
    times = [row["time_ns"] for name in TABLES for row in result.table(name)]
    [has_digest] = pandas.read_csv(skein.folder / "study/sweep.csv").handovers_digest.notna()
    assert has_digest == (min(times) < result.summary["stopped"]["time_ns"])


def test_the_live_count_stands_still_in_the_grace(skein):
    lingers = "trap '' INT TERM; touch ready; until [ -e seen ]; do sleep 0.1; done"
    apps = [
        {"on": "london", "name": "call", "command": "until [ -e ready ]; do sleep 0.1; done; sleep 1"},
        {"on": "new-york", "command": lingers},
    ]
    time = {"dilation": 150, "epoch": "100 ms"}
    settings = scenario(duration="600 s", grace="120 s", time=time, handover={"policy": "spread"})
    run = skein.start_run({**settings, "end_with": "call", "apps": apps}, *ANY_PORT)
    view = View(run)

    def count_after(seconds):
        summary = view.json("state.json")["summary"] or {}
        if summary.get("stopped") and summary["time_ns"] > summary["stopped"]["time_ns"] + seconds * 1e9:
            return summary["handovers"]

    sooner, later = [wait_until(lambda: count_after(seconds), "the grace") for seconds in (2, 4)]
    (skein.folder / "seen").touch()
    run.result()
    assert sooner == later and later["total"] > 0
