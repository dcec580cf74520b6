"""A host is started again at once, while the kernel still takes its killed process apart."""

import contextlib
import ctypes
import os
import socket
import subprocess

import pytest
from support.waiting import wait_until

PTRACE_DETACH, PTRACE_SEIZE, PTRACE_O_TRACEEXIT = 17, 0x4206, 0x40


def ptrace(request, pid, data=0):
    call = ctypes.CDLL(None, use_errno=True).ptrace
    assert call(*map(ctypes.c_long, (request, pid, 0, data))) == 0, os.strerror(ctypes.get_errno())


def give_time_to_fail(command):
    with contextlib.suppress(subprocess.TimeoutExpired):
        command.process.wait(3)


def start(skein, cluster, how):
    if how == "by hand":
        return skein.start("host", *cluster.options, "--name", "h0")
    return skein.start("cluster", "up", cluster.file, "--here", "h0")


def assert_is_up(skein, cluster, how, started):
    if how == "by hand":
        wait_until(lambda: "ready" in started.stdout or started.status is not None, "the host")
    else:
        started.wait(0)
    skein("runs", *cluster.options)


@pytest.mark.parametrize("how", ["by hand", "cluster up"])
def test_a_host_waits_for_the_port_of_its_forerunner(skein, local_cluster, how):
    """A dying process loses its locks at once, and its sockets later."""
    cluster = local_cluster(1)
    cluster.down()
    with socket.create_server(("127.0.0.1", cluster.ports["h0"])):
        started = start(skein, cluster, how)
        give_time_to_fail(started)
    assert_is_up(skein, cluster, how, started)


@pytest.mark.parametrize("how", ["by hand", "cluster up"])
def test_a_killed_host_is_not_taken_for_running(skein, local_cluster, how):
    """The process is held at the start of its exit, where one with much memory spends seconds."""
    cluster = local_cluster(1)
    cluster.down()
    killed = start(skein, cluster, "by hand")
    assert_is_up(skein, cluster, "by hand", killed)
    ptrace(PTRACE_SEIZE, killed.process.pid, PTRACE_O_TRACEEXIT)
    killed.process.kill()
    os.waitpid(killed.process.pid, 0)
    started = start(skein, cluster, how)
    give_time_to_fail(started)
    ptrace(PTRACE_DETACH, killed.process.pid)
    assert_is_up(skein, cluster, how, started)


def test_a_port_that_stays_taken_is_named(skein, local_cluster):
    cluster = local_cluster(1)
    cluster.down()
    with socket.create_server(("127.0.0.1", cluster.ports["h0"])):
        assert f"port {cluster.ports['h0']} is in use" in start(skein, cluster, "cluster up").wait(1).stderr
