"""An application that sends faster than skein can take its packets still has a row for each."""

import shlex
import signal
import sys
import time

import pytest
from support.probes import assert_promises_kept
from support.program import DEGRADED, FINISHED
from support.scenario import scenario
from support.waiting import wait_until

DATAGRAMS = 150_000
FLOOD = f"""
import os, socket, time
open("ready", "w").close()
while not os.path.exists("go"):
    time.sleep(0.01)
sender, peer = socket.socket(type=socket.SOCK_DGRAM), (socket.gethostbyname("new-york"), 9)
for _ in range({DATAGRAMS}):
    sender.sendto(bytes(100), peer)
open("done", "w").close()
"""


@pytest.mark.alone
def test_packets_that_overflow_a_stalled_host_are_recorded(skein, local_cluster):
    cluster = local_cluster(1)
    command = f"cd {skein.folder}; exec {sys.executable} -c {shlex.quote(FLOOD)}"
    run = skein.start_run(
        scenario(duration="600 s", apps=[{"on": "london", "command": command}]), *cluster.options
    )
    wait_until((skein.folder / "ready").exists, "the application")
    with cluster.paused("h0"):
        (skein.folder / "go").touch()
        time.sleep(1)
    wait_until((skein.folder / "done").exists, "the flood to end")
    run.signal(signal.SIGINT)
    result = run.result((*FINISHED, DEGRADED))
    assert_promises_kept(result, skein.folder / "no-probes")
    assert sum(row["from"] == "london" for row in result.packets) == DATAGRAMS
