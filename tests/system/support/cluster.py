import contextlib
import os
import random
import signal
import socket

# Above the ports that skein draws, and below those that the kernel hands out.
PORTS = range(17000, 32000)
_claims = []


def claim_port():
    """A port that no other test takes until this process ends, even while its host is down."""
    while True:
        port = random.SystemRandom().choice(PORTS)
        with contextlib.suppress(OSError), socket.socket() as probe, socket.socket(socket.AF_UNIX) as claim:
            claim.bind(f"\0skein-tests-port-{port}")
            probe.bind(("127.0.0.1", port))
            _claims.append(claim.dup())
            return port


class LocalCluster:
    """Hosts h0, h1... on loopback. Use it as skein.run(scenario, *cluster.options)."""

    def __init__(self, skein, hosts):
        self.skein = skein
        self.folder = skein.folder / skein.new_name("cluster")
        self.file = self.folder / "cluster.toml"
        self.options = ("--cluster", self.file)
        self.names = [f"h{index}" for index in range(hosts)]
        self.ports = {name: claim_port() for name in self.names}
        skein("cluster", "init", self.file, *(f"127.0.0.1:{port}" for port in self.ports.values()))
        self.up()

    def pid(self, name):
        return int((self.folder / f"{name}.pid").read_text())

    @contextlib.contextmanager
    def paused(self, name):
        os.kill(self.pid(name), signal.SIGSTOP)
        yield
        os.kill(self.pid(name), signal.SIGCONT)

    def up(self, expect=0):
        self.skein("cluster", "up", self.file, expect=expect)

    def down(self, expect=0):
        self.skein("cluster", "down", self.file, expect=expect)
