"""In a virtual machine, the cores that endpoints are steered to do not halt for as long as a run lasts."""

import contextlib
import os
import re
import resource
import signal
from pathlib import Path

import pytest

from support.scenario import scenario
from support.waiting import wait_until

CORES = sorted(os.sched_getaffinity(0))[-4:]
GIVEN, LEFT = CORES[:2], CORES[2:]
FAST = {"up_rate": "1 Gbit/s", "down_rate": "1 Gbit/s"}
STOLEN_FIELD = 8


def is_stolen_from():
    rows = (line.split() for line in Path("/proc/stat").read_text().splitlines())
    return any(int(row[STOLEN_FIELD]) for row in rows if row[0] in [f"cpu{core}" for core in LEFT])


def has_quota():
    """Of processor time or of threads, in this process's cgroups or any above them."""
    for line in Path("/proc/self/cgroup").read_text().splitlines():
        _, controllers, path = line.split(":", 2)
        own = Path("/sys/fs/cgroup", controllers, path.lstrip("/"))
        for folder in [own, *own.parents]:
            files = [folder / name for name in ("cpu.max", "cpu.cfs_quota_us", "pids.max")]
            if any(file.read_text().split()[0] not in ("max", "-1") for file in files if file.exists()):
                return True
    return 0 <= resource.getrlimit(resource.RLIMIT_NPROC)[0] < 1000


def polled_cores(skein):
    """Those of each thread that has the least priority, by its process's parent."""
    found = {}
    for process in skein.processes():
        with contextlib.suppress(OSError):
            if Path(f"/proc/{process}/comm").read_text() != "skein-idle\n":
                continue
            threads = [int(task.name) for task in Path(f"/proc/{process}/task").iterdir()]
            idle = [thread for thread in threads if os.sched_getscheduler(thread) == os.SCHED_IDLE]
            parent = int(Path(f"/proc/{process}/stat").read_text().split()[3])
            found[parent] = sorted(core for thread in idle for core in os.sched_getaffinity(thread))
    return found


@pytest.mark.parametrize("end", ["stop", "kill", "stop on a host that stays"])
def test_each_core_is_polled_until_the_run_ends(skein, local_cluster, end):
    if len(CORES) < 4 or [int(part) for part in re.findall(r"\d+", os.uname().release)[:2]] < [6, 6]:
        pytest.skip("packets are not steered")
    if not is_stolen_from() or has_quota():
        pytest.skip("no hypervisor takes these cores, or polling would use up a quota")
    skein.prefix = ["taskset", "-c", ",".join(map(str, CORES))]
    options = ["--cores", ",".join(map(str, GIVEN)), *(local_cluster(1).options if "stays" in end else ())]
    run = skein.start_run(scenario(duration="600 s", terminal=FAST), *options)
    (host,) = wait_until(
        lambda: [host for host, cores in polled_cores(skein).items() if cores == LEFT], "the polling"
    )
    if end == "kill":
        os.kill(host, signal.SIGKILL)
    else:
        run.signal(signal.SIGINT)
    wait_until(lambda: not polled_cores(skein), "its end")
