"""Machines as network namespaces around one router, which can cut, drop and delay. It needs no root."""

import os
import re
import sys
from pathlib import Path

import pytest

from .waiting import wait_until

HOLD = ["sh", "-c", "echo ready; exec sleep infinity"]
ROUTER = """
export PATH=$PATH:/usr/sbin
echo 1 > /proc/sys/net/ipv4/ip_forward
echo 0 | tee /proc/sys/net/ipv4/conf/*/rp_filter
nft 'add table ip faults; add chain ip faults between { type filter hook forward priority 0; }'
"""

needs_delay_line = pytest.mark.skipif(
    not os.access("/dev/net/tun", os.W_OK), reason="the delay line needs /dev/net/tun"
)


class Network:
    def __init__(self, skein, machines):
        self._skein = skein
        self._subnets = {name: f"10.200.{index}" for index, name in enumerate(machines)}
        self.router = self._start(["unshare", "--map-root-user", "--net", "--mount", *HOLD]).process.pid
        self.shell(ROUTER)
        self._holders = {name: self._add_machine(name) for name in machines}

    def _start(self, argv):
        command = self._skein.spawn(argv, "network")
        wait_until(lambda: command.stdout or command.status is not None, "a namespace")
        assert command.status is None, str(command)
        return command

    def _add_machine(self, name):
        pid = self._start([*self._enter(self.router), "unshare", "--net", *HOLD]).process.pid
        subnet = self._subnets[name]
        self.shell(
            f"""ip link add name to-{name} up type veth peer name eth0 netns {pid}
            ip address add {subnet}.1/24 dev to-{name}
            nsenter --target {pid} --net sh -ec 'ip link set lo up; ip link set eth0 up
                ip address add {subnet}.2/24 dev eth0; ip route add default via {subnet}.1'"""
        )
        return pid

    def _enter(self, pid):
        namespaces = ["--user", "--net", "--mount", "--preserve-credentials"]
        return ["nsenter", "--target", pid, *namespaces, f"--wdns={self._skein.folder}"]

    def on(self, machine):
        """What to put before a command to run it on that machine."""
        return self._enter(self._holders[machine])

    def address(self, machine):
        return f"{self._subnets[machine]}.2"

    def shell(self, script, expect=0):
        """Runs as the root of the router, whose mounts all the machines share."""
        argv = [*self._enter(self.router), "sh", "-ec", f"PATH=$PATH:/usr/sbin\n{script}"]
        return self._skein.spawn(argv, "router").wait(expect)

    def _between(self, senders, receivers):
        sources, destinations = (", ".join(map(self.address, names)) for names in (senders, receivers))
        return f"add rule ip faults between ip saddr {{ {sources} }} ip daddr {{ {destinations} }}"

    def cut(self, senders, receivers, both_ways=True):
        directions = [(senders, receivers), (receivers, senders)][: 1 + both_ways]
        self.shell("nft '" + "; ".join(f"{self._between(*each)} drop" for each in directions) + "'")

    def reject(self, senders, receivers):
        """As a firewall does by default: with ICMP's "port unreachable"."""
        self.shell(
            f"echo 0 > /proc/sys/net/ipv4/icmp_ratemask; nft '{self._between(senders, receivers)} reject'"
        )

    def reset(self, senders, receivers):
        """As a firewall that answers each TCP segment with a reset, both ways."""
        for each in (senders, receivers), (receivers, senders):
            self.shell(f"nft '{self._between(*each)} ip protocol tcp reject with tcp reset'")

    def ports_between(self, dialer, answerer):
        """The dialer's ends of their connections, in the order of dialling, since Linux counts ports up."""
        listing = [*self.on(dialer), "ss", "-tnH", "state", "established", "dst", self.address(answerer)]
        rows = self._skein.spawn(listing, "ss").wait(0).stdout
        return sorted(int(port) for port in re.findall(r":(\d+) +\S+:\d+", rows))

    def bar_ports(self, ports, verdict="drop"):
        listed = ", ".join(map(str, ports))
        rules = (
            f"add rule ip faults between tcp {end} {{ {listed} }} {verdict}" for end in ("sport", "dport")
        )
        self.shell(f"nft '{'; '.join(rules)}'")

    def cut_for(self, senders, receivers, seconds, both_ways=True):
        """The kernel ends the cut, so a busy machine cannot make it longer. Returns at once."""
        directions = [(senders, receivers), (receivers, senders)][: 1 + both_ways]
        pairs = ", ".join(
            f"{self.address(source)} . {self.address(destination)} timeout {round(seconds * 1000)}ms"
            for sources, destinations in directions
            for source in sources
            for destination in destinations
        )
        self.shell(
            "nft 'add set ip faults apart { type ipv4_addr . ipv4_addr; flags timeout; }; "
            "add rule ip faults between ip saddr . ip daddr @apart drop; "
            f"add element ip faults apart {{ {pairs} }}'"
        )

    def bar_calls(self, callers, called, seconds):
        """Connections that are open go on. Returns at once."""
        pairs = ", ".join(
            f"{self.address(source)} . {self.address(destination)} timeout {seconds}s"
            for source in callers
            for destination in called
        )
        self.shell(
            "nft 'add set ip faults barred { type ipv4_addr . ipv4_addr; flags timeout; }; "
            "add rule ip faults between tcp flags == syn ip saddr . ip daddr @barred drop; "
            f"add element ip faults barred {{ {pairs} }}'"
        )

    def drop_over(self, senders, receivers, size):
        """As a tunnel does that has no path MTU discovery."""
        self.shell(f"nft '{self._between(senders, receivers)} meta length > {size} drop'")

    def lose(self, machines, one_in):
        self.shell(f"nft '{self._between(machines, machines)} numgen inc mod {one_in} == 0 drop'")

    def delay(self, machines, seconds):
        """Delays all that these machines send, for good."""
        self._start(
            [*self._enter(self.router), sys.executable, Path(__file__).with_name("delay_line.py"), seconds]
        )
        rules = "\n".join(f"ip rule add iif to-{name} table 7" for name in machines)
        self.shell(f"ip link set slow txqueuelen 10000 up; ip route add default dev slow table 7\n{rules}")

    def heal(self):
        self.shell("nft flush chain ip faults between")
