"""Waits for the real end of processes. A dying one loses its environment first, and its sockets last."""

import contextlib
import os
import select
import signal

from .waiting import wait_until


@contextlib.contextmanager
def ending(pids):
    """After the block, waits until these processes have exited."""
    with contextlib.ExitStack() as stack:
        handles = []
        for pid in pids:
            with contextlib.suppress(ProcessLookupError):
                handles.append(os.pidfd_open(pid))
                stack.callback(os.close, handles[-1])
        yield
        wait_until(lambda: len(select.select(handles, [], [], 0)[0]) == len(handles), f"{pids} to exit")


def kill(pid):
    with ending([pid]):
        os.kill(pid, signal.SIGKILL)
