"""In loose order, packets that do not cross a stalled host should not wait for it."""

import shlex
import signal
import sys
import time

from marks import open_bug
from support.scenario import scenario
from support.waiting import wait_until

FLOOD = """
import os, socket, time
sender, peer = socket.socket(type=socket.SOCK_DGRAM), (socket.gethostbyname("far"), 9)
while not os.path.exists("go"):
    time.sleep(0.01)
for _ in range(1200):
    time.sleep(0.001)
    for _ in range(100):
        sender.sendto(bytes(1400), peer)  # The hosts' sockets could hold a third of them, were they empty.
open("done", "w").close()
"""


@open_bug("backlog-for-a-stalled-host-blocks-endpoints", is_steady=False)
def test_a_backlog_for_a_stalled_host_holds_up_no_other_endpoint(skein, local_cluster):
    cluster = local_cluster(3)
    hosts = {"a": "h0", "b": "h0", "near": "h0", "far": "h1"}
    settings = scenario(
        duration="600 s",
        host_timeout="60 s",
        gateways=[{"name": "g", "lat": 50, "lon": 9}],
        endpoints=[{"name": name, "gateway": "g", "host": host} for name, host in hosts.items()],
        apps=[
            {"on": "a", "command": "ping -q -i 0.01 b"},
            {"on": "near", "command": f"cd {skein.folder}; exec {sys.executable} -c {shlex.quote(FLOOD)}"},
        ],
    )
    run = skein.start_run(settings, *cluster.options, "--sync", "loose", "--hosts", 3)
    skein.wait_for_run_time(run, 1, *cluster.options)
    with cluster.paused("h1"):
        (skein.folder / "go").touch()
        wait_until((skein.folder / "done").exists, "the flood")
        time.sleep(3)
    run.signal(signal.SIGINT)
    pings = [row for row in run.result().packets if row["from"] == "a" and row["fate"] == "delivered"]
    assert max(row["released_ns"] - row["sent_ns"] for row in pings) < 1e9
