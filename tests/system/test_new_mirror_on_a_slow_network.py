"""A mirror that is made again shares a slow network with the run's packets."""

import json
import shlex
import statistics
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.scenario import scenario
from support.waiting import wait_until

pytestmark = [pytest.mark.faults, pytest.mark.slow]

MISSED = 4_000_000
SENDER = """
import os, socket, sys, time
sender, to = socket.socket(type=socket.SOCK_DGRAM), socket.gethostbyname("new-york")
while not os.path.exists(sys.argv[1]):
    sender.sendto(os.urandom(1400), (to, 9000))
    time.sleep(0.001)
"""
# Its socket's buffer keeps a standing queue, and overflows none.
CROWD = """
import socket
sender = socket.socket(type=socket.SOCK_DGRAM)
sender.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 30_000)
sender.setsockopt(socket.SOL_SOCKET, socket.SO_BROADCAST, 1)
sender.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, b"eth0")
while True:
    sender.sendto(bytes(1400), ("255.255.255.255", 9))
"""


@pytest.mark.parametrize("is_crowded", [False, True])
def test_a_new_mirror_makes_no_queue_and_starves_in_none(skein, machines, is_crowded):
    lab, enough = machines(2), skein.folder / "enough"
    lab.start()

    def size(host, name):
        return sum(path.stat().st_size for path in lab.disks[host].folder.glob(f"store/open/*.{name}.*"))

    def tc(words):
        return subprocess.check_output([*map(str, lab.network.on("h0")), "tc", *words.split()])

    app = {"on": "london", "command": shlex.join([sys.executable, "-c", SENDER, str(enough)])}
    skein.start_run(scenario(duration="600 s", record={"pcap": True}, apps=[app]), *lab.options, "--hosts", 1)
    wait_until(lambda: size("h0", "part-0") > MISSED, "the captures")
    enough.touch()
    lab.kill(["h1"])
    tc("qdisc add dev eth0 root tbf rate 20mbit burst 20k latency 100ms")
    if is_crowded:
        skein.spawn([*lab.network.on("h0"), sys.executable, "-c", CROWD], "crowd")
    queued = []

    def has_caught_up():
        if mirrored := size("h1", "mirror-0-on-2"):
            queued.append(json.loads(tc("-s -j qdisc show dev eth0"))[0]["backlog"])
        return mirrored > MISSED

    with ThreadPoolExecutor() as pool:
        watching = pool.submit(wait_until, has_caught_up, "the new mirror", timeout=100)
        lab.start(["h1"])
        watching.result()
    assert is_crowded or statistics.median(queued) < 12_500  # That is 5 ms.
    assert is_crowded or max(queued) < 25_000  # A mirror with no pace kept 30 kB or more waiting.
