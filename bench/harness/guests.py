"""Hosts on this machine that are like guests on several: with cores of their own, a slow network and stalls.

Each has its own network namespace and boot id, so skein takes them for separate machines. It needs no root,
but for a delay it needs /dev/net/tun.
"""

import contextlib
import os
import random
import signal
import subprocess
import sys
import threading
import time
import uuid
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path

from harness.commands import BASELINES, output

HOLD = ["sh", "-c", "echo ready; exec cat"]
MTU = 60000


@dataclass(frozen=True)
class Troubles:
    delay_ms: float = 0  # One way.
    jitter_ms: float = 0  # The mean, on top.
    slow: int = 0  # So many hosts share each of their cores with a busy loop.
    robbed_s: float = 0  # One host at a time, drawn afresh this often, shares half of its cores so.
    stall_ms: float = 0  # One host that is drawn stands still for this long, each second.


class Guests(contextlib.ExitStack):
    """They share out the cores that this process may use."""

    def __init__(self, program: str, count: int, troubles: Troubles, folder: Path) -> None:
        super().__init__()
        self._program, self._troubles, self._folder = program, troubles, folder
        cores = sorted(os.sched_getaffinity(0))
        if len(cores) < count:
            sys.exit(f"{count} guests need as many cores")
        each = len(cores) // count
        self._cores = [cores[at * each : (at + 1) * each] for at in range(count)]
        self._hosts: list[subprocess.Popen[str]] = []
        self.cluster = folder / "cluster/cluster.toml"
        self.prefix: list[str] = []  # For a client's command.

    def start(self) -> None:
        self.prefix = self._enter(self._start("unshare", "--map-root-user", "--net", *HOLD).pid)
        self._shell("ip link set lo up; echo 1 > /proc/sys/net/ipv4/ip_forward")
        self._shell("echo 0 | tee /proc/sys/net/ipv4/conf/*/rp_filter")
        addresses = (f"h{at}=10.200.{at}.2:7400" for at in range(len(self._cores)))
        output(self._program, "cluster", "init", self.cluster, *addresses)
        for at in range(len(self._cores)):
            self._add_host(at)

    @contextlib.contextmanager
    def troubled(self, seed: int) -> Iterator[None]:
        """The same seed draws the same hosts."""
        troubles = self._troubles
        with contextlib.ExitStack() as stack:
            for cores in self._cores[len(self._cores) - troubles.slow :]:
                stack.enter_context(_busy(cores))
            for is_wanted, trouble in (troubles.robbed_s, self._rob), (troubles.stall_ms, self._stall):
                if is_wanted:
                    stack.enter_context(_again_and_again(trouble, random.Random(seed)))
            yield

    def _rob(self, draws: random.Random, over: threading.Event) -> None:
        with _busy(draws.choice(self._cores)[::2]):
            over.wait(self._troubles.robbed_s)

    def _stall(self, draws: random.Random, over: threading.Event) -> None:
        host = draws.choice(self._hosts)
        host.send_signal(signal.SIGSTOP)
        time.sleep(self._troubles.stall_ms / 1e3)
        host.send_signal(signal.SIGCONT)
        over.wait(1 - self._troubles.stall_ms / 1e3)

    def _add_host(self, at: int) -> None:
        boot_id = self._folder / f"boot-{at}"
        boot_id.write_text(f"{uuid.uuid4()}\n")
        machine = self._start(*self.prefix, "unshare", "--net", "--mount", *HOLD).pid
        self._shell(
            f"""ip link add name to-h{at} mtu {MTU} up type veth peer name eth0 mtu {MTU} netns {machine}
            ip address add 10.200.{at}.1/24 dev to-h{at}
            nsenter --target {machine} --net --mount sh -ec 'ip link set lo up; ip link set eth0 up
                ip address add 10.200.{at}.2/24 dev eth0; ip route add default via 10.200.{at}.1
                mount --bind {boot_id} /proc/sys/kernel/random/boot_id'"""
        )
        pinned = "taskset", "--cpu-list", ",".join(map(str, self._cores[at]))
        if self._troubles.delay_ms or self._troubles.jitter_ms:
            line = self._folder / "delay_line"
            if not line.exists():
                output("g++", "-std=c++17", "-O2", BASELINES / "delay_line.cc", "-o", line)
            times = 1e3 * self._troubles.delay_ms, 1e3 * self._troubles.jitter_ms
            self._start(*self.prefix, *pinned, line, f"slow{at}", *times)
            self._shell(
                f"""ip link set slow{at} mtu {MTU} txqueuelen 10000 up
                ip route add default dev slow{at} table {100 + at}
                ip rule add iif to-h{at} table {100 + at}"""
            )
        host = "host", "--cluster", self.cluster, "--name", f"h{at}", "--data", self._folder / f"h{at}"
        self._hosts.append(self._start(*self._enter(machine), "--mount", *pinned, self._program, *host))

    @staticmethod
    def _enter(pid: int) -> list[str]:
        return ["nsenter", "--target", str(pid), "--user", "--net", "--preserve-credentials"]

    def _shell(self, script: str) -> None:
        output(*self.prefix, "sh", "-ec", f"PATH=$PATH:/usr/sbin\n{script}")

    def _start(self, *command: object) -> subprocess.Popen[str]:
        """Returns once it has printed a line."""
        with (self._folder / "log").open("a") as log:
            process = subprocess.Popen(
                list(map(str, command)), stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=log, text=True
            )
        self.enter_context(process)
        self.callback(process.kill)
        assert process.stdout is not None
        if not process.stdout.readline():
            sys.exit(f"{' '.join(map(str, command))} failed:\n{(self._folder / 'log').read_text()}")
        return process


@contextlib.contextmanager
def _busy(cores: Sequence[int]) -> Iterator[None]:
    with contextlib.ExitStack() as stack:
        for core in cores:
            loop = subprocess.Popen(["taskset", "--cpu-list", str(core), "sh", "-c", "while :; do :; done"])
            stack.enter_context(loop)
            stack.callback(loop.kill)
        yield


@contextlib.contextmanager
def _again_and_again(
    step: Callable[[random.Random, threading.Event], None], draws: random.Random
) -> Iterator[None]:
    over = threading.Event()

    def repeat() -> None:
        while not over.is_set():
            step(draws, over)

    thread = threading.Thread(target=repeat)
    thread.start()
    try:
        yield
    finally:
        over.set()
        thread.join()
