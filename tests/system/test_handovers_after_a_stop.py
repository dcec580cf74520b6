"""A run's count of handovers ends where the run does, however long its applications take to exit."""

import pandas
from support.program import FINISHED, Result
from support.scenario import scenario
from support.view import ANY_PORT, View
from support.waiting import wait_until


def test_handovers_in_the_grace_are_not_counted(skein):
    apps = [
        {"on": "london", "name": "call", "command": "until [ -e ready ]; do sleep 0.1; done; sleep 1"},
        {"on": "new-york", "command": "trap 'sleep 1.5' INT; touch ready; sleep 600"},
    ]
    time = {"dilation": 150, "epoch": "100 ms"}
    settings = scenario(duration="60 s", grace="30 s", time=time, handover={"policy": "spread"})
    result = skein.run({**settings, "end_with": "call", "apps": apps})
    times = [row["time_ns"] for row in result.table("handovers") if row["from"] != row["to"]]
    before = sum(time < result.summary["stopped"]["time_ns"] for time in times)
    assert 0 < before < len(times) and result.summary["handovers"]["total"] == before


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
    times = [row["time_ns"] for row in result.table("handovers")]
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
