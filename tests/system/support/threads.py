"""A look at a process's threads, any of which may end meanwhile: each connection has one of its own."""

import contextlib
import os
from collections import namedtuple
from pathlib import Path

Thread = namedtuple("Thread", "name cores nice")


def threads_of(pid):
    threads = []
    for task in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            name, number = (task / "comm").read_text().strip(), int(task.name)
            nice = os.getpriority(os.PRIO_PROCESS, number)
            threads.append(Thread(name, os.sched_getaffinity(number), nice))
    return threads


def wait_for_cores_s(pid, name):
    """For how long the thread of that name has been ready to run, and has not. Some kernels count nothing."""
    for task in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            if (task / "comm").read_text().strip() == name:
                return int((task / "schedstat").read_text().split()[1]) / 1e9
    return 0


def cores_of(threads):
    return set().union(*(thread.cores for thread in threads))
