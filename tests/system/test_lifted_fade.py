"""A change to a group does not wait for the backlog that its queues hold."""

import signal
import tomllib

import pytest
from support.program import LATE, Result
from support.scenario import SHELL

SKY = {
    "presets": ["starlink"],
    "shells": [SHELL],
    "gateways": [{"name": "g", "lat": 48, "lon": 8}],
    "terminals": [{"name": "users", "count": 2, "lat": 47, "lon": 7, "radius": "50 km"}],
    "gateway": {"min_elevation": 5},
    "terminal": {"min_elevation": 5},
}
WAYS = [{"from": "users", "to": "gateway"}, {"from": "gateway", "to": "users"}]


def test_a_groups_live_fade_can_be_lifted_at_once(skein):
    traffic = [{**way, "rate": "10 Mbit/s"} for way in WAYS]
    run = skein.start_run({**SKY, "duration": "600 s", "traffic": traffic}, "--hosts", 2, "--sync", "exact")
    skein.wait_for_run_time(run, 0.1)
    faded_s = skein("event", "--json", "group=users", "rate=1Mbit/s").json()["at_ns"] / 1e9
    skein.wait_for_run_time(run, faded_s + 1)
    lifted_s = skein("event", "--json", "group=users", "rate=20Mbit/s").json()["at_ns"] / 1e9
    run.signal(signal.SIGINT)
    result = run.result()
    lift = tomllib.loads((result.folder / "scenario.toml").read_text())["changes"][-1]
    assert lifted_s - int(lift["known"].removesuffix(" ms")) / 1e3 == pytest.approx(0.4)
    counts = result.summary["synthetic"]
    assert counts["offered"] == counts["delivered"] + counts["queue_full"] + counts["no_link"]


@pytest.mark.parametrize(
    "load", [{"rate": "10 Mbit/s"}, {"model": "bulk", "flows": 4}], ids=["open", "closed"]
)
def test_it_gives_the_answer_of_the_same_events_planned(skein, load):
    """The queues hold seconds of packets as the fade is lifted, and a handover comes each 0.5 s."""

    def run(hosts, **log):
        settings = {**SKY, "duration": "4 s", "time": {"dilation": 30}, **log}
        return skein.run(
            {**settings, "traffic": [{**way, **load} for way in WAYS]}, "--offline", "--hosts", hosts
        )

    steps = [(1000, "500 kbit/s"), (2200, "20 Mbit/s")]
    live = run(3, changes=[{"known": f"{ms} ms", "group": "users", "rate": rate} for ms, rate in steps])
    planned = run(1, events=[{"at": f"{ms + 400} ms", "group": "users", "rate": rate} for ms, rate in steps])
    assert live.summary["synthetic"]["delivered"] > 2000
    assert live.summary["synthetic"] == planned.summary["synthetic"]
    skein("replay", live.folder, "--hosts", 2, "--out", "replay", expect=(0, LATE))
    assert Result(skein.folder / "replay").summary["synthetic"] == live.summary["synthetic"]
