"""An application that ends because its peer was told to stop has not failed."""

import signal

import pytest
from support.scenario import endpoint, scenario
from test_standard_streams import wait_for_files

SERVER = "trap 'touch stopped; exit' INT; touch serving; while :; do sleep 0.02; done"
CLIENT = "touch calling; until [ -e stopped ]; do sleep 0.02; done; touch gone; exit 1"


@pytest.mark.alone
def test_an_exit_after_the_stop_is_no_failure_on_a_host_that_hears_of_it_late(skein, local_cluster):
    cluster = local_cluster(2)
    apps = [
        {"name": "server", "on": "london", "command": SERVER},
        {"name": "client", "on": "new-york", "command": CLIENT},
        {"name": "broken", "on": "new-york", "command": "exit 3"},
    ]
    endpoints = [endpoint("london", host="h0"), endpoint("new-york", host="h1")]
    run = skein.start_run(scenario(duration="600 s", endpoints=endpoints, apps=apps), *cluster.options)
    wait_for_files(skein, "serving", "calling")
    skein.wait_for_run_time(run, 1, *cluster.options)
    with cluster.paused("h1"):
        run.signal(signal.SIGINT)
        wait_for_files(skein, "gone")
    failed = {app["name"]: app["failed"] for app in run.result(expect=None).summary["apps"]}
    assert failed == {"server": False, "client": False, "broken": True}
