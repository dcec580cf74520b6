"""What a result keeps of a host whose process dies."""

import os
import signal

import pytest
from promises.result import Result
from support.processes import kill
from support.program import DEGRADED
from support.scenario import scenario
from support.trial import Trial
from support.waiting import wait_until
from test_users import EVERYWHERE

pytestmark = pytest.mark.faults


def test_its_users_count_until_its_last_second(skein, machines):
    trial = Trial(machines(3), 8, "--sync", "exact", **EVERYWHERE)
    wait_until(
        lambda: skein.wait_for_run_time(trial.run, 3, *trial.machines.options)["epochs"]["applied"] > 35,
        "the engines to pass 3.5 s",
    )
    trial.kill(["h1"])
    result = trial.finish(DEGRADED)
    whole = skein.run({**trial.scenario, "apps": []}, "--offline", "--hosts", 3)
    assert result.table("users")[:2] == whole.table("users")[:2]


@pytest.mark.parametrize("sent_in_pause", [0, 50])
def test_all_that_its_endpoints_sent_has_a_row_once_it_is_back(skein, machines, sent_in_pause):
    trial = Trial(machines(3), 6).wait_for_traffic()
    sender = trial.endpoint_of["h1"]

    def sent():
        return (trial.logs / f"{sender}.log").read_text().count("sent")

    if sent_in_pause:
        trial.pause(["h1"], 60)
        enough = sent() + sent_in_pause
        wait_until(lambda: sent() >= enough, "packets that the host does not read")
    trial.kill(["h1"])
    trial.finish(DEGRADED)
    trial.machines.start()
    out = skein.folder / "latest"
    latest = ("--revision", "latest", *trial.machines.options)
    skein("fetch", trial.summary["run"], *latest, "--out", out, expect=None)
    datagrams = [each for each in trial.check(Result(out)).datagrams if each.sender == sender]
    assert len(datagrams) >= sent() and {len(each.rows) for each in datagrams} == {1}


def test_the_only_hosts_unread_packets_can_be_explained(skein, local_cluster):
    cluster = local_cluster(1)
    began, go, done = (skein.folder / name for name in ("began", "go", "done"))
    send = "for _ in $(seq 9000); do echo; done > /dev/udp/10.0.0.2/9"
    script = f"touch {began}; until [ -e {go} ]; do sleep 0.01; done; bash -c '{send}'; touch {done}"
    run = skein.start_run(
        scenario(duration="600 s", apps=[{"on": "london", "command": script}]), *cluster.options
    )
    name = skein.wait_for_run_time(run, 0.5, *cluster.options)["run"]
    wait_until(began.exists, "the application")
    host = cluster.pid("h0")
    os.kill(host, signal.SIGSTOP)
    go.touch()
    wait_until(done.exists, "more packets than stay in the ring")
    kill(host)
    run.wait()
    cluster.up()
    skein("fetch", name, *cluster.options, "--out", "fetched", expect=None)
    rows = [row for row in Result(skein.folder / "fetched").packets if row["dst_port"] == 9]
    assert len(rows) == 9000 and rows[-1]["to"] == "new-york"
    assert "unconfirmed" in skein("explain", name, rows[-1]["id"], *cluster.options).stdout
