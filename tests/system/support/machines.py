"""A cluster whose hosts each have a network namespace and a disk of their own, and a client beside them."""

import os
import signal
import time
from pathlib import Path

from .disk import Disk
from .network import Network
from .program import PROGRAM
from .waiting import wait_until

PORT = 7400


class Machines:
    def __init__(self, skein, hosts):
        self.skein = skein
        self.names = [f"h{index}" for index in range(hosts)]
        self.network = Network(skein, [*self.names, "client"])
        skein.prefix = self.network.on("client")
        self.file = skein.folder / "cluster/cluster.toml"
        self.options = ("--cluster", self.file)
        skein(
            "cluster",
            "init",
            self.file,
            *(f"{name}={self.network.address(name)}:{PORT}" for name in self.names),
        )
        self.disks = {name: Disk(skein.folder / f"disk-{name}") for name in self.names}
        self.hosts = {}
        self._cores = dict.fromkeys(self.names, os.sched_getaffinity(0))
        self._shim = skein.folder / "sync_log.so"
        source = Path(__file__).with_name("sync_log.c")
        skein.spawn(["cc", "-shared", "-fPIC", "-o", self._shim, source], "cc").wait(0)

    def share_no_cores(self):
        """For hosts yet to start, if there are enough. Each takes all the cores that it sees for its own."""
        cores = sorted(os.sched_getaffinity(0), reverse=True)
        if each := len(cores) // len(self.names):
            self._cores = {name: cores[at * each : (at + 1) * each] for at, name in enumerate(self.names)}
        return self

    def give_cores(self, name, cores):
        """For a host yet to start."""
        self._cores[name] = cores
        return self

    def set_apart(self, name):
        """For a host yet to start: it gets other cores than the rest, as on a machine of its own."""
        cores = sorted(os.sched_getaffinity(0))
        own = max(len(cores) // len(self.names), 1)
        self._cores = {**dict.fromkeys(self.names, cores[own:] or cores), name: cores[:own]}
        return self

    def logging_syncs(self, disk):
        """What to put before a command, so that the disk knows which of its writes are synced."""
        sanitizer = self.skein.environment.get("ASAN_OPTIONS", "") + ":verify_asan_link_order=0"
        return ["env", f"LD_PRELOAD={self._shim}", f"SYNC_LOG={disk.sync_log}", f"ASAN_OPTIONS={sanitizer}"]

    def _start(self, name):
        disk = self.disks[name]
        disk.power_on()
        environment = self.logging_syncs(disk)
        host = [PROGRAM, "host", *self.options, "--name", name, "--data", disk.folder]
        cores = ["taskset", "--cpu-list", ",".join(map(str, self._cores[name]))]
        self.hosts[name] = self.skein.spawn([*self.network.on(name), *cores, *environment, *host], name)

    def start(self, names=None, wait=True):
        """Starts those that are not running, and waits until they have repaired themselves."""
        stopped = [name for name in names or self.names if not self.is_running(name)]
        for name in stopped:
            self._start(name)
        for name in stopped if wait else []:
            host = self.hosts[name]
            wait_until(lambda: "ready" in host.stdout or host.status is not None, f"{name} to be ready")
            assert host.status is None, str(host)

    def is_running(self, name):
        return name in self.hosts and self.hosts[name].status is None

    def streams(self, dialer, answerer):
        """The dialer's ports of a run's four streams, and then of its spare and mute lines."""
        between = self.network.ports_between
        return wait_until(lambda: len(ports := between(dialer, answerer)) == 6 and ports, "the streams")

    def signal(self, names, number):
        """Only the host's own process: its applications go on as long as they can."""
        for name in names:
            self.hosts[name].process.send_signal(number)

    def kill(self, names):
        """Returns the signal's Unix time in ns. A busy kernel may take a second more to end the process."""
        self.signal(names, signal.SIGKILL)
        killed_ns = time.time_ns()
        for name in names:
            self.hosts[name].wait()
        return killed_ns

    def cut_power(self, names):
        # Frozen first, so that none sees another's connections close.
        self.signal(names, signal.SIGSTOP)
        killed_ns = self.kill(names)
        for name in names:
            self.disks[name].lose_unsynced_writes()
        return killed_ns

    def use_small_disk(self, name):
        self.network.shell(f"mount -t tmpfs -o size=32m small {self.disks[name].folder}")

    def fill_disk(self, name):
        """For good: it also takes the room that a run has set aside for its end."""
        self.network.shell(f"rm -f {self.disks[name].folder}/store/unsaved/*/reserve")
        assert (
            "No space" in self.network.shell(f"cat /dev/zero > {self.disks[name].folder}/.ballast", 1).stderr
        )

    def keep_disk_full(self, name):
        """As fill_disk, and a second name for each file keeps its room when the host removes it."""
        self.fill_disk(name)
        self.network.shell(
            f"""cd {self.disks[name].folder}
            mkdir .ballast-links
            until [ "$size" = "$(stat -c %s .ballast)" ]; do
              size=$(stat -c %s .ballast)
              find store -type f -exec ln --backup=numbered -t .ballast-links {{}} + || true
              cat /dev/zero >> .ballast || true
            done"""
        )

    def free_disk(self, name):
        self.network.shell(f"rm -r {self.disks[name].folder}/.ballast*")
