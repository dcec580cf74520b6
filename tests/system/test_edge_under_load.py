"""Rows stay true when an interface changes, or a host dies, in the middle of a flood."""

import os
import shlex
import signal
import struct
import sys
from collections import Counter

import pytest

from support.program import DEGRADED, FINISHED
from support.scenario import endpoint, scenario
from support.waiting import wait_until

FAST = {"up_rate": "1 Gbit/s", "down_rate": "1 Gbit/s"}

# Each process notes when every one of its sends had returned, in a file that is named after its port.
FLOOD = """
import os, socket, struct, time
os.fork(), os.fork()
sender, peer = socket.socket(type=socket.SOCK_DGRAM), (socket.gethostbyname("new-york"), 9)
sender.bind(("", 0))
with open(f"{sender.getsockname()[1]}.sent", "wb", 0) as log:
    while not os.path.exists("changed"):
        for _ in range(12):
            sender.sendto(bytes(1400), peer)
            log.write(struct.pack("q", time.time_ns()))
        time.sleep(0.001)
sender.sendto(b"last", (peer[0], 10))
"""

CHANGES = """
import os, socket, subprocess, time
flood, last = socket.socket(type=socket.SOCK_DGRAM), socket.socket(type=socket.SOCK_DGRAM)
flood.bind(("", 9))
last.bind(("", 10))
def frames():
    return next(int(line.split()[2]) for line in open("/proc/net/dev") if "eth0:" in line)
for _ in range(20):
    before = frames()
    while frames() < before + 500:
        time.sleep(0.001)
    subprocess.run("ip link set eth0 mtu 1280; sleep 0.01; ip link set eth0 mtu 1500", shell=True, check=True)
open("changed", "w").close()
for _ in range(4):
    last.recv(4)
os.mkdir(f"{frames()}.frames")
"""


def app(skein, on, program):
    return {"on": on, "command": f"cd {skein.folder}; exec {sys.executable} -c {shlex.quote(program)}"}


@pytest.mark.busy
def test_only_what_an_interface_took_is_delivered_while_its_mtu_changes(skein):
    apps = [app(skein, "london", FLOOD), app(skein, "new-york", CHANGES)]
    cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[:2]))
    run = skein.start_run(scenario(duration="600 s", terminal=FAST, apps=apps), "--cores", cores)
    wait_until(lambda: any(skein.folder.glob("*.frames")), "the changes")
    run.signal(signal.SIGINT)
    rows = [row for row in run.result(FINISHED).packets if row["to"] == "new-york"]
    assert any(row["detail"] == "eth0_mtu" for row in rows)
    (frames,) = skein.folder.glob("*.frames")
    assert sum(row["fate"] == "delivered" for row in rows) == int(frames.stem)


@pytest.mark.faults
def test_a_host_that_is_killed_in_a_flood_has_rows_up_to_the_time_that_it_gives(machines):
    cluster = machines(3)
    skein = cluster.skein
    cluster.start()
    endpoints = [endpoint("london", host="h1"), endpoint("new-york", host="h1")]
    settings = scenario(
        duration="600 s", terminal=FAST, endpoints=endpoints, apps=[app(skein, "london", FLOOD)]
    )
    run = skein.start_run(settings, *cluster.options, "--workers", 2)
    wait_until(
        lambda: sum(log.stat().st_size for log in skein.folder.glob("*.sent")) > 8 * 60_000, "the flood"
    )
    cluster.kill(["h1"])
    run.signal(signal.SIGINT)
    result = run.result(DEGRADED)

    (until,) = [
        one["unrecorded_after_ns"] for one in result.hosts["h1"]["endpoints_down"] if one["name"] == "london"
    ]
    rows = Counter(row["src_port"] for row in result.packets if row["from"] == "london")
    assert rows
    for log in skein.folder.glob("*.sent"):
        returned = [result.run_time(time) for (time,) in struct.iter_unpack("q", log.read_bytes())]
        # The margin is the checker's, for the hosts' clocks.
        assert sum(time < until - 2e6 for time in returned) <= rows[int(log.stem)] <= len(returned) + 1
