"""Which threads of a host go ahead of others."""

import os
import signal
from pathlib import Path

import pytest
from support.cluster import claim_port
from support.program import PROGRAM
from support.scenario import scenario
from support.threads import threads_of
from support.waiting import wait_until

AUTOGROUPS = Path("/proc/sys/kernel/sched_autogroup_enabled")


@pytest.mark.skipif(
    not AUTOGROUPS.exists() or AUTOGROUPS.read_text() != "1\n", reason="the kernel has no autogroups"
)
def test_in_a_shells_session_no_thread_of_a_host_takes_the_weight_of_the_others(skein):
    cores = sorted(os.sched_getaffinity(0))[:2]
    if len(cores) < 2:
        pytest.skip("it needs two cores")
    file = skein.folder / "cluster.toml"
    skein("cluster", "init", file, f"127.0.0.1:{claim_port()}")
    by_hand = [
        "sh",
        "-c",
        '"$@" & echo $! >pid; wait',
        "-",
        PROGRAM,
        "host",
        "--cluster",
        file,
        "--name",
        "h0",
    ]
    shell = skein.spawn(by_hand, "shell")
    wait_until(lambda: "ready" in shell.stdout, "the host")
    run = skein.start_run(scenario(duration="600 s"), "--cluster", file, "--cores", f"{cores[0]},{cores[1]}")
    skein.wait_for_run_time(run, 0.2, "--cluster", file)
    host = int((skein.folder / "pid").read_text())
    assert min(thread.nice for thread in threads_of(host)) == os.nice(0)
    skein("stop", "--cluster", file)
    run.result()
    os.kill(host, signal.SIGTERM)
    shell.wait()
