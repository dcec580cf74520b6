"""Hosts end a run together, and the drain ends only when the network is empty."""

import os
import shlex
import signal
import sys
import tomllib
from collections import Counter

import pytest
from support.probes import assert_promises_kept, probe_apps
from support.program import DEGRADED, FINISHED
from support.scenario import PLACES, endpoint, scenario
from support.waiting import wait_until

UDP = 17
APART = [endpoint("london", host="h0"), endpoint("new-york", host="h1")]
ON_SIGINT = "import signal, socket; signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGINT])\n"


def python_app(name, on, code):
    """It touches the file NAME once SIGINT can do it no harm."""
    script = f"{ON_SIGINT}open('{name}', 'w')\n{code}"
    return {"name": name, "on": on, "command": shlex.join(["exec", sys.executable, "-Sc", script])}


def stop_once(skein, *files):
    wait_until(lambda: all((skein.folder / name).exists() for name in files), f"the files {files}")
    skein.start("stop")


def fates_of_datagrams(result):
    return Counter(row["fate"] for row in result.packets if row["protocol"] == UDP)


@pytest.mark.alone
def test_a_kernel_finishes_sending_a_report_to_another_host_after_its_program_has_gone(skein):
    client = """
import os, time
while not os.path.exists('listening'): time.sleep(0.01)
report = socket.create_connection(('new-york', 9000))
report.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 20)
open('connected', 'w')
signal.sigwait([signal.SIGINT])
report.sendall(bytes(200_000))
"""
    server = """
listener = socket.create_server(('', 9000))
open('listening', 'w')
print(len(listener.accept()[0].makefile('rb').read()))
"""
    apps = [python_app("client", "london", client), python_app("server", "new-york", server)]
    run = skein.start_run(scenario(duration="600 s", grace="30 s", endpoints=APART, apps=apps), "--hosts", 2)
    stop_once(skein, "connected")
    assert run.result().app_output("server") == "200000\n"


def test_every_packet_of_the_grace_has_a_row_though_hosts_applications_end_at_different_times(skein):
    names = list(PLACES)[:3]
    logs = skein.folder / "probes"
    apps = [probe_apps(logs, [name], names, "--wait", 0, "--linger", at) for at, name in enumerate(names)]
    endpoints = [endpoint(name, host=f"h{at}") for at, name in enumerate(names)]
    run = skein.start_run(
        scenario(duration="600 s", grace="60 s", endpoints=endpoints, apps=apps), "--hosts", 3
    )
    for log in (logs / f"{name}.log" for name in names):
        wait_until(lambda: log.exists() and "received" in log.read_text(), "traffic")
    skein.start("stop")
    result = run.result()
    assert_promises_kept(result, logs)
    # The first host has had no application since the stop, but its kernel says that the port is closed.
    stopped = result.summary["stopped"]["time_ns"]
    assert any(row["from"] == names[0] and row["sent_ns"] > stopped + 1.5e9 for row in result.packets)


def test_packets_sent_after_a_long_quiet_grace_are_delivered_and_replayed(skein):
    send = "import socket\nfor _ in range(20): socket.socket(2, 2).sendto(bytes(1000), ('new-york', 9))"
    apps = [
        {"on": "london", "command": "trap '' INT; sleep 33; " + shlex.join([sys.executable, "-Sc", send])}
    ]
    endpoints = [APART[0], {**APART[1], "down_rate": "1 Mbit/s", "queue": "1 s"}]
    result = skein.run(scenario(grace="90 s", endpoints=endpoints, apps=apps), "--hosts", 2)
    assert fates_of_datagrams(result) == {"delivered": 20}
    assert skein("replay", result.folder, "--json", expect=FINISHED).json()["identical"]


@pytest.mark.no_moves
def test_a_host_that_dies_in_the_grace_is_routed_round(skein, local_cluster):
    cluster = local_cluster(3)
    names = list(PLACES)[:6]
    talker = f"""
import os, time
signal.sigwait([signal.SIGINT])
open('grace', 'w')
while not os.path.exists('killed'): time.sleep(0.01)
for _ in range(60):
    for name in {names}: socket.socket(type=socket.SOCK_DGRAM).sendto(b'x', (name, 9))
    time.sleep(0.1)
"""
    endpoints = [endpoint(name, host="h0") for name in names]
    apps = [python_app("talker", "london", talker)]
    run = skein.start_run(
        scenario(duration="600 s", grace="60 s", endpoints=endpoints, apps=apps), *cluster.options
    )
    wait_until((skein.folder / "talker").exists, "the application")
    skein.start("stop", *cluster.options)
    wait_until((skein.folder / "grace").exists, "the grace")
    os.kill(cluster.pid("h2"), signal.SIGKILL)
    (skein.folder / "killed").touch()
    result = run.result(DEGRADED)
    [loss] = tomllib.loads(result.scenario_text)["changes"]
    assert loss["by"] == "the loss of h2"
    known_ns = int(loss["known"].removesuffix(" ms")) * 1e6
    later = Counter(row["fate"] for row in result.packets if row["sent_ns"] > known_ns)
    assert later["delivered"] > 0 and later["host_lost"] == 0
