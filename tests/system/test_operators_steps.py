"""A seeded walk through edits of the cluster file, crashes, lost disks and damage."""

import random
from dataclasses import replace

import pytest
from support.estate import Estate, Place
from support.trial import SEED

pytestmark = pytest.mark.faults


class Operator:
    """Each edit returns the hosts that the file is to have."""

    def __init__(self, estate, seed):
        self.estate, self.random, self.ports = estate, random.Random(seed), iter(range(7400, 7500))
        self.hosts = {name: self.new_place() for name in estate.NAMES[:4]}

    def new_place(self):
        return Place(self.random.choice(self.estate.machines), next(self.ports))

    def some_hosts(self, most):
        return self.random.sample(sorted(self.hosts), self.random.randint(min(1, most), most))

    def spare_names(self):
        return [name for name in self.estate.NAMES if name not in self.hosts]

    def add(self):
        return self.hosts | {name: self.new_place() for name in self.spare_names()[:3]}

    def drop(self):
        dropped = self.some_hosts(len(self.hosts) - 1)
        return {name: place for name, place in self.hosts.items() if name not in dropped}

    def move(self):
        return self.hosts | {name: self.new_place() for name in self.some_hosts(len(self.hosts))}

    def rename(self):
        new_names = dict(zip(self.some_hosts(len(self.hosts)), self.spare_names()))
        return {new_names.get(name, name): place for name, place in self.hosts.items()}

    def rebind(self):
        (name,) = self.some_hosts(1)
        return self.hosts | {
            name: replace(self.hosts[name], listens_there_only=not self.hosts[name].listens_there_only)
        }

    def have_a_mishap(self):
        machines = sorted({place.machine for place in self.hosts.values()})
        machine, kind = self.random.choice(machines), self.random.choice(
            ["none", "crash", "disk", "rot", "down"]
        )
        if kind == "crash":
            self.estate.crash(machine)
        elif kind == "disk" and len(machines) > 1:
            self.estate.lose_disk(machine)
        elif kind == "rot" and len(machines) > 1:
            for path in self.estate.files_on(machine, "*/store/runs/*/part-0"):
                content = bytearray(path.read_bytes())
                content[len(content) // 2] ^= 1
                path.write_bytes(content)
        elif kind == "down":
            self.estate.down()
            assert not self.estate.listening()
        return kind

    def step(self, edit):
        self.estate.save_a_run()
        wanted = edit()
        self.estate.edit(**wanted)
        mishap = self.have_a_mishap()
        print(edit.__name__, wanted, mishap)
        # Hosts that leave while they are down cannot hand over, and a renamed one has its port taken.
        may_refuse = edit == self.rename or (edit in (self.drop, self.move) and mishap not in ("none", "rot"))
        if self.estate.up(None if may_refuse else 0).status == 0:
            self.hosts = wanted
        else:
            self.estate.down(None)
            self.estate.edit(**self.hosts).up()
        assert self.estate.listening() == set(self.hosts.values())
        self.estate.assert_nothing_is_lost()


@pytest.mark.parametrize("walk", range(4))
def test_every_result_is_whole_after_each_command_that_succeeds(skein, walk):
    estate = Estate(skein, 4)
    operator = Operator(estate, f"{SEED} {walk}")
    estate.edit(**operator.hosts).up()
    edits = [operator.add, operator.drop, operator.move, operator.move, operator.rename, operator.rebind]
    for edit in operator.random.sample(edits, len(edits)):
        operator.step(edit)
    estate.down()
    assert not estate.listening()
