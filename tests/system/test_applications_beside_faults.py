"""What applications are told, and what they ask for, while another host is dead or stands still."""

import json
import time

import pytest
from support.processes import kill
from support.program import DEGRADED, LATE
from support.scenario import endpoint, scenario
from support.waiting import wait_until

pytestmark = pytest.mark.faults


def test_the_last_notice_of_a_lost_hosts_endpoint_is_that_it_has_no_link(skein, local_cluster):
    cluster = local_cluster(3)
    heard = skein.folder / "heard"
    heard.touch()
    settings = scenario(
        duration="10 min",
        time={"dilation": 50},
        handover={"policy": "spread"},
        endpoints=[endpoint("london", host="h0", notices_of=["tokyo"]), endpoint("tokyo", host="h1")],
        apps=[{"on": "london", "command": f"curl -sN $SKEIN_API/notices >> {heard}"}],
    )
    run = skein.start_run(settings, *cluster.options)
    wait_until(lambda: "tokyo" in heard.read_text(), "a notice")
    kill(cluster.pid("h1"))
    killed_at = skein("status", "--json", *cluster.options).json()["time_ns"] / 1e9
    skein.wait_for_run_time(run, killed_at + 5, *cluster.options)
    skein("stop", *cluster.options)
    result = run.result(DEGRADED)
    last = [each for each in map(json.loads, heard.read_text().splitlines()) if each["endpoint"] == "tokyo"][
        -1
    ]
    assert (last["kind"], last["to"]) == ("done", None)
    assert [row for row in result.table("notices") if row["endpoint"] == "tokyo"][-1]["at_ns"] == last[
        "at_ns"
    ]


def test_a_change_that_waits_behind_a_stalled_one_does_not_hold_in_the_past(skein, local_cluster):
    cluster = local_cluster(3)
    ask = """other=$(curl -s $SKEIN_API/satellites |
          jq -c '[.satellites[] | select(.can_be_chosen and (.serving | not))][0] | {satellite}')
        touch NAME-ready; until [ -e NAME-go ]; do sleep 0.01; done
        date +%s%N > NAME-asked; curl -s -d "$other" $SKEIN_API/handover > NAME; touch NAME-done"""
    names = ["london", "tokyo"]
    settings = scenario(
        duration="10 min",
        host_timeout="30 s",
        time={"dilation": 0},
        handover={"by_apps": True},
        endpoints=[endpoint(name, host=f"h{at}") for at, name in enumerate(names)],
        apps=[{"on": name, "command": ask.replace("NAME", name)} for name in names],
    )
    run = skein.start_run(settings, *cluster.options, "--hosts", 3, "--sync", "exact")
    wait_until(lambda: len(list(skein.folder.glob("*-ready"))) == 2, "the applications")
    with cluster.paused("h2"):
        for name in names:
            (skein.folder / f"{name}-go").touch()
            time.sleep(1.5)
    wait_until(lambda: len(list(skein.folder.glob("*-done"))) == 2, "their answers")
    skein("stop", *cluster.options)
    start = run.result(LATE).summary["start_unix_ns"]
    for name in names:
        answer = json.loads((skein.folder / name).read_text())
        assert answer["at_ns"] > int((skein.folder / f"{name}-asked").read_text()) - start
