"""Handovers at fixed seconds of the wall clock."""

import json
import signal
import time

import pytest
from support.program import BAD_INPUT, FINISHED
from support.scenario import scenario
from support.waiting import wait_until

SECOND = 10**9
BEAT = {"slot": "2 s", "wall_clock": "12.7 s", "outage": "50 ms", "outage_every_slot": True}


def test_a_program_hears_of_handovers_at_those_seconds(skein):
    apps = [
        {"on": "london", "command": "curl -sN $SKEIN_API/notices > heard"},
        {"on": "london", "command": "ping -i 0.2 new-york; true"},
    ]
    settings = scenario(
        duration="600 s", host_timeout="60 s", handover={**BEAT, "phase": "300 ms"}, apps=apps
    )
    run = skein.start_run(settings, "--hosts", 2)
    heard = skein.folder / "heard"
    wait_until(lambda: heard.exists() and heard.read_text().count("done") >= 2, "two handovers")
    skein("stop")
    result = run.result()
    for notice in map(json.loads, heard.read_text().split("\n")[:-1]):
        assert notice["at_unix_ns"] % (2 * SECOND) == 0.7 * SECOND
        assert notice["at_ns"] % (2 * SECOND) == 0.3 * SECOND
    assert skein("replay", result.folder, "--json", expect=FINISHED).json()["identical"]


def test_without_a_phase_they_keep_the_same_seconds_of_the_orbits_date(skein):
    settings = scenario(duration="5 s", time={"offset": "3.1 s"}, handover=BEAT)
    result = skein.run(settings, "--offline")
    assert {row["time_ns"] for row in result.table("handovers")} == {1_600_000_000, 3_600_000_000}


@pytest.mark.parametrize(
    "setting, cause", [("time.dilation=2", "dilation of 1"), ("handover.slot=7 s", "drift")]
)
def test_slots_that_cannot_keep_their_seconds_are_refused(skein, setting, cause):
    assert (
        cause
        in skein("check", skein.write(scenario(handover=BEAT)), "--set", setting, expect=BAD_INPUT).stderr
    )


@pytest.mark.alone
@pytest.mark.parametrize("by", ["stop", "interrupt"])
def test_a_run_that_is_stopped_waits_no_longer(skein, by):
    second = (int(time.time()) - 1) % 60
    run = skein.start_run(scenario(handover={"slot": "60 s", "phase": 0, "wall_clock": f"{second} s"}))
    wait_until(lambda: list(skein.folder.glob("data/skein/store/runs/*/scenario")), "the host to be ready")
    skein("stop") if by == "stop" else run.signal(signal.SIGINT)
    assert run.result().summary["start_unix_ns"] % (60 * SECOND) != second * SECOND
