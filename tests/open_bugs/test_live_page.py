"""The live page, once its run has a result."""

import os
import signal

from marks import open_bug
from support.scenario import endpoint, scenario
from support.view import ANY_PORT, View
from support.waiting import wait_until


@open_bug("ended-live-page-keeps-what-it-heard")
def test_the_ended_page_has_the_results_loss(skein, local_cluster):
    """The view is paused, to widen the moment between its last question and the host's loss."""
    cluster = local_cluster(3)
    ping = "ping -c 1 new-york; until [ -e go ]; do sleep 0.1; done; ping -c 20 -i 0.01 new-york"
    endpoints = [endpoint("london", host="h1"), endpoint("new-york", host="h2")]
    apps = [{"on": "london", "command": ping + "; sleep 1; touch done"}]
    run = skein.start_run(scenario(duration="600 s", endpoints=endpoints, apps=apps), *cluster.options)
    status = skein.start("status", *cluster.options, *ANY_PORT)
    view = View(status)
    wait_until(lambda: len((view.json("traffic.json") or {}).get("pairs", [])) == 2, "both pairs")
    status.signal(signal.SIGSTOP)
    (skein.folder / "go").touch()
    wait_until((skein.folder / "done").exists, "the pings")
    os.kill(cluster.pid("h2"), signal.SIGKILL)
    status.signal(signal.SIGCONT)
    wait_until(lambda: view.metric("skein_host_up", host="h2") == 0, "the loss")
    run.signal(signal.SIGINT)
    result = run.result(None)
    wait_until(lambda: view.json("state.json")["stage"] == "ended", "the result")
    [pair] = [pair for pair in view.json("traffic.json")["pairs"] if pair["from"] == "london"]
    lost = [row for row in result.packets if row["from"] == "london" and row["fate"] == "host_lost"]
    assert pair["host_lost"] == [len(lost)]
