"""A mirror that is made again shares a slow network with the run's packets."""

import shlex
import subprocess
import sys

from marks import open_bug
from support.scenario import endpoint, scenario

SENDER = """
import socket, sys, time
sender, to = socket.socket(type=socket.SOCK_DGRAM), socket.gethostbyname(sys.argv[1])
sender.bind(("", 9000))
while True:
    sender.sendto(bytes(50), (to, 9000))
    time.sleep(0.0005)
"""


@open_bug("new-mirror-holds-up-real-packets", is_steady=False)
def test_restarting_an_idle_holder_delays_no_packet(skein, machines):
    lab = machines(3)
    for name in ("h0", "h1"):
        shaping = "tc qdisc add dev eth0 root tbf rate 20mbit burst 20k latency 100ms"
        subprocess.run([*map(str, lab.network.on(name)), *shaping.split()], check=True)
    lab.start()
    ends = [endpoint("london", host="h0"), {"name": "far", "lat": 35, "lon": 139, "host": "h1"}]
    apps = [
        {"on": sender, "command": shlex.join([sys.executable, "-c", SENDER, to])}
        for sender, to in [("london", "far"), ("far", "london")]
    ]
    settings = scenario(duration="46 s", record={"hops": True}, endpoints=ends, apps=apps)
    run = skein.start_run(settings, *lab.options, "--hosts", 2, "--sync", "exact")
    skein.wait_for_run_time(run, 40, *lab.options)
    lab.kill(["h2"])
    lab.start(["h2"])
    after = [row for row in run.result().packets if row["fate"] == "delivered" and row["due_ns"] > 40e9]
    assert max(row["released_ns"] - row["due_ns"] for row in after) < 200e6
