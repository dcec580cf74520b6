"""The video call's second study, as a user runs it, with calls that end once there is enough to measure."""

import json

import pandas as pd
from support.program import FINISHED, PROGRAM, REPOSITORY

# Ten frames from after the neighbours' start, however long a busy machine takes over them.
ENOUGH = "awk -F, 'NR > 1 && $1 > 6 { n++ } END { exit n < 10 }' $SKEIN_OUT/frames.csv"
SETTINGS = {
    "duration": "150 s",
    "end_with": "receiver",
    "apps.receiver.command": f"./receiver.py & until {ENOUGH}; do sleep 0.3; done; kill $!",
    # A call that starts late must not lose its first packet, which aiortc would never ask for again.
    "terminal.loss": 0,
    "endpoints.home.up_queue": "4000 packets",
}


def test_one_command_compares_a_call_beside_three_kinds_of_neighbours(skein):
    study = [REPOSITORY / "examples/video-call/neighbours.py", "--skein", PROGRAM, "--out", "study"]
    settings = [word for key, value in SETTINGS.items() for word in ("--set", f"{key}={value}")]
    skein.spawn([*study, "--seeds", 1, "--jobs", 3, *settings], "study").wait(FINISHED)
    out = skein.folder / "study"
    assert (out / "figure.png").read_bytes().startswith(b"\x89PNG")

    runs, calls = pd.read_csv(out / "sweep.csv"), pd.read_csv(out / "calls.csv")
    assert list(calls.arm) == ["open loop", "back off", "back off with fq_codel"]
    assert list(calls.verdict) == list(runs.verdict)
    assert calls.notna().all(axis=None) and (calls.neighbours_mbit_s > 0).all()

    folders = [out / folder for folder in runs.folder]
    back_off = [bool(json.loads((folder / "summary.json").read_text()).get("users")) for folder in folders]
    managed = ['discipline = "fq_codel"' in (folder / "scenario.toml").read_text() for folder in folders]
    assert back_off == [False, True, True] and managed == [False, False, True]
