"""Machines with a home folder and a boot id each, and a cluster file that an operator edits."""

import shutil
from dataclasses import dataclass

from promises.result import file_digests

from .network import Network
from .processes import kill
from .program import PROGRAM
from .scenario import scenario, to_toml

# A machine sees no other's home. A file `ssh-down` there refuses the login.
SSH = """#!/bin/sh -e
case $1 in
{cases}esac
[ ! -e $machine/ssh-down ] || exit 255
exec nsenter --target $pid --net unshare --mount sh -ec '
  mount --bind $0/boot-id /proc/sys/kernel/random/boot_id; mount --rbind $0 home; cd home; exec sh -c "$1"
' $machine "$2"
"""


@dataclass(frozen=True)
class Place:
    machine: str
    port: int = 7420
    listens_there_only: bool = False


class Estate:
    NAMES = "abcdef"

    def __init__(self, skein, machines):
        self.skein, self.machines = skein, [f"m{index}" for index in range(machines)]
        self.network = Network(skein, [*self.machines, "client"])
        skein.prefix = self.network.on("client")
        self.file, self.ssh = skein.folder / "lab/cluster.toml", skein.folder / "ssh"
        self.options = ("--cluster", self.file)
        self.saved = []
        cases = ""
        (skein.folder / "home").mkdir()
        for name in self.machines:
            (skein.folder / name).mkdir()
            (skein.folder / name / "boot-id").write_text(f"boot of {name}\n")
            cases += f"{self.network.address(name)}) machine={name} pid={self.network.on(name)[2]};;\n"
        self.ssh.write_text(SSH.format(cases=cases))
        self.ssh.chmod(0o755)
        first = self.network.address("m0")
        skein("cluster", "init", self.file, *(f"{name}={first}:{ord(name)}" for name in self.NAMES))

    def edit(self, **places):
        hosts = []
        for name, place in places.items():
            address = self.network.address(place.machine)
            listen = {"listen": address} if place.listens_there_only else {}
            hosts.append({"name": name, "address": address, "port": place.port, **listen})
        self.file.write_text(to_toml({"credentials": "cluster.keys", "hosts": hosts}))
        return self

    def up(self, expect=0):
        return self.skein("cluster", "up", self.file, "--ssh", self.ssh, "--skein", PROGRAM, expect=expect)

    def down(self, expect=0):
        return self.skein("cluster", "down", self.file, expect=expect)

    def listening(self):
        places = set()
        for machine in self.machines:
            for line in (
                self.skein.spawn([*self.network.on(machine), "ss", "-Hltn"], "ss").wait(0).stdout.splitlines()
            ):
                address, _, port = line.split()[3].rpartition(":")
                places.add(Place(machine, int(port), address == self.network.address(machine)))
        return places

    def files_on(self, machine, pattern):
        return sorted((self.skein.folder / machine).glob(f".local/share/skein/clusters/*/{pattern}"))

    def crash(self, machine):
        pids = {int(file.read_text() or 0) for file in self.files_on(machine, "*.pid")}
        for pid in pids & set(self.skein.processes()):
            kill(pid)

    def lose_disk(self, machine):
        self.crash(machine)
        shutil.rmtree(self.skein.folder / machine / ".local")

    def save_a_run(self):
        self.saved.append(
            self.skein.run(scenario(duration="100 ms"), "--offline", "--hosts", 1, *self.options)
        )

    def assert_nothing_is_lost(self):
        for result in self.saved:
            self.skein("fetch", result.summary["run"], "--out", "fetched", *self.options)
            assert file_digests(self.skein.folder / "fetched") == file_digests(result.folder)
