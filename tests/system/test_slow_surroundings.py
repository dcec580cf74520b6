"""A pause, a slow name server or a choked network costs time, and only so much of it."""

import contextlib
import os
import re
import shlex
import signal
import sys
import time
from pathlib import Path

import pytest
from support.scenario import endpoint, scenario
from support.threads import threads_of
from support.trial import Trial
from support.waiting import wait_until

pytestmark = pytest.mark.faults

# Over twice what a ring holds, and a fifth of what the default uplink carries in 2 s.
DATAGRAMS = 80_000
BURST = f"""
import os, socket, sys, time
sender, peer = socket.socket(type=socket.SOCK_DGRAM), (socket.gethostbyname("new-york"), 9)
os.sched_setaffinity(0, [int(sys.argv[1])])
open("ready", "w").close()
while not os.path.exists("go"):
    time.sleep(0.01)
for _ in range({DATAGRAMS}):
    sender.sendto(b"", peer)
open("done", "w").close()
"""


def keepers_of(host):
    children = []
    for task in Path(f"/proc/{host}/task").iterdir():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            children += (task / "children").read_text().split()
    return [int(child) for child in children if Path(f"/proc/{child}/comm").read_text() == "skein-ring\n"]


def test_a_short_pause_drops_none_of_the_smallest_packets(skein, local_cluster):
    cluster = local_cluster(2)
    ends = [endpoint("london", host="h0"), endpoint("new-york", host="h1")]
    # The sender and the ring's keeper share it, so a core that stalls cannot stop the keeper alone.
    core = max(os.sched_getaffinity(0))
    app = {
        "on": "london",
        "command": f"cd {skein.folder}; exec {sys.executable} -c {shlex.quote(BURST)} {core}",
    }
    run = skein.start_run(scenario(duration="600 s", endpoints=ends, apps=[app]), *cluster.options)
    wait_until((skein.folder / "ready").exists, "the application")
    for keeper in wait_until(lambda: keepers_of(cluster.pid("h0")), "the ring's keeper"):
        os.sched_setaffinity(keeper, [core])
    with cluster.paused("h0"):
        (skein.folder / "go").touch()
        time.sleep(1)
    wait_until((skein.folder / "done").exists, "the burst to end")
    run.signal(signal.SIGINT)
    result = run.result()
    assert result.summary["emulator"]["dropped_packets"] == 0
    assert sum((row["from"], row["to"]) == ("london", "new-york") for row in result.packets) == DATAGRAMS


def name_the_hosts(lab):
    """Returns the file that has the name server's delay, in seconds."""
    folder, server = lab.skein.folder, lab.network.address("client")
    (delay := folder / "dns-delay").touch()
    script = Path(__file__).parent / "support/name_server.py"
    serving = lab.skein.spawn([*lab.network.on("client"), sys.executable, script, server], "dns")
    wait_until(lambda: "ready" in serving.stdout, "the name server")
    (folder / "resolv.conf").write_text(f"nameserver {server}\noptions timeout:30\n")
    lab.network.shell(f"mount --bind {folder}/resolv.conf /etc/resolv.conf")
    lab.file.write_text(re.sub(r'"10\.200\.(\d)\.2"', r'"h\1.lab.test"', lab.file.read_text()))
    return delay


def test_a_slow_name_server_loses_no_host_and_hides_no_run(machines):
    lab = machines(2)
    delay = name_the_hosts(lab)
    trial = Trial(lab, 600, "--sync", "exact").wait_for_traffic()
    old = lab.streams("h1", "h0")
    delay.write_text("4")
    time.sleep(1)  # No answer is fresh any more.
    # Only new connections can keep the hosts together, and they have 2.3 s in which to do so.
    lab.network.cut_for(["h0"], ["h1"], 0.8)
    lab.network.bar_ports(old)
    wait_until(lambda: len(set(lab.network.ports_between("h1", "h0")) - set(old)) >= 4, "new connections")
    assert [host["state"] for host in trial.ask("status", "--json", expect=0).json()["hosts"]] == ["up", "up"]
    trial.run.signal(signal.SIGINT)
    trial.check(trial.finish())


def test_a_run_ends_though_the_connection_for_records_passes_nothing(machines):
    lab = machines(2)
    trial = Trial(lab, 5, "--sync", "exact").wait_for_traffic()
    lab.network.bar_calls(["h1"], ["h0"], 600)  # Or a new connection would take its place.
    lab.network.bar_ports(lab.streams("h1", "h0")[3:4])
    wait_until(lambda: trial.run.status is not None, "the run's end", timeout=30)


@pytest.mark.alone
def test_one_pause_in_the_rehearsal_costs_neither_exact_order_nor_a_host(skein, machines):
    lab = machines(3)
    lab.start()
    run = skein.start_run(scenario(duration="1 s"), *lab.options)
    pid = lab.hosts["h1"].process.pid
    wait_until(lambda: any(thread.name == "skein-worker" for thread in threads_of(pid)), "the rehearsal")
    time.sleep(0.15)
    lab.signal(["h1"], signal.SIGSTOP)
    time.sleep(1.3)
    lab.signal(["h1"], signal.SIGCONT)
    summary = run.result().summary
    assert (summary["sync"], len(summary["hosts"])) == ("exact", 3)
