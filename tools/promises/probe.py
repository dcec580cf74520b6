"""An application that sends numbered UDP datagrams to its peers, and logs all that it sends and receives.

A datagram's number is also its source port, so that it names one row of packets.csv. The log goes to a folder
of the user's choice, not through skein. Its times are this machine's monotonic clock, in ns.
"""

import argparse
import hashlib
import os
import random
import select
import signal
import socket
import struct
import time
from pathlib import Path

PORT = 7000
FIRST_SOURCE_PORT = 10_000
MAX_DATAGRAMS = 55_000
HEADER_BYTES = 28  # IPv4 and UDP.
SO_TIMESTAMPNS = 35
TIMESPEC = struct.Struct("@ll")
ALIVE_EVERY_NS = 100_000_000


def clock_name() -> str:
    """When the monotonic clock began, to the nanosecond. A boot id will not do: each endpoint has its own."""
    realtime_coarse, monotonic_coarse = 5, 6  # Linux moves these two together, once a tick.
    while True:
        tick = time.clock_gettime_ns(monotonic_coarse)
        date = time.clock_gettime_ns(realtime_coarse)
        if time.clock_gettime_ns(monotonic_coarse) == tick:
            return str(date - tick)


def payload(sender: str, number: int, size: int) -> bytes:
    label = f"{sender} {number} ".encode()
    return label + hashlib.shake_128(label).digest(size - len(label))


class Probe:
    def __init__(self, name: str, folder: Path, ip_bytes: int) -> None:
        self.name = name
        self.payload_bytes = ip_bytes - HEADER_BYTES
        self.listener = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.listener.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
        self.listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 8 << 20)
        self.listener.bind(("", PORT))
        self.listener.setblocking(False)
        self.empty_at = self.alive_at = time.monotonic_ns()
        self.wall_offset = time.time_ns() - time.monotonic_ns()
        folder.mkdir(parents=True, exist_ok=True)
        self.log = (folder / f"{name}.log").open("w", buffering=1)
        self.write("listening", self.empty_at, clock_name())

    def write(self, *words: object) -> None:
        self.log.write(" ".join(map(str, words)) + "\n")

    def send(self, number: int, peer: str, address: str) -> None:
        data = payload(self.name, number, self.payload_bytes)
        with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as sender:
            sender.bind(("", FIRST_SOURCE_PORT + number))
            before = time.monotonic_ns()
            sender.sendto(data, (address, PORT))
            self.write("sent", before, time.monotonic_ns(), number, peer, len(data) + HEADER_BYTES)

    def arrival(self, stamp: bytes) -> tuple[int, bool]:
        """The kernel's stamp on the monotonic clock; or the present, if the wall clock has been stepped."""
        wall, now = time.time_ns(), time.monotonic_ns()
        seconds, nanoseconds = TIMESPEC.unpack(stamp)
        arrived = now - (wall - seconds * 10**9 - nanoseconds)
        steady = abs(wall - now - self.wall_offset) < 100_000
        return (arrived, True) if steady and self.empty_at <= arrived <= now else (now, False)

    def receive_waiting(self) -> None:
        while True:
            offset, now = time.time_ns() - time.monotonic_ns(), time.monotonic_ns()
            try:
                data, control, _, _ = self.listener.recvmsg(65536, socket.CMSG_SPACE(TIMESPEC.size))
            except BlockingIOError:
                self.empty_at, self.wall_offset = now, offset
                return
            arrived, exact = self.arrival(control[0][2])
            sender, number, _ = data.split(b" ", 2)
            intact = data == payload(sender.decode(), int(number), self.payload_bytes)
            self.write("received", arrived, int(exact), int(number), sender.decode(), int(intact))

    def overflows(self) -> int:
        """Datagrams that the endpoint's kernel dropped because this process read too slowly."""
        sockets = (line.split() for line in Path("/proc/net/udp").read_text().splitlines()[1:])
        return sum(int(columns[-1]) for columns in sockets if columns[1].endswith(f":{PORT:04X}"))

    def listen_until(self, deadline: float) -> None:
        while True:
            self.receive_waiting()
            if self.empty_at - self.alive_at > ALIVE_EVERY_NS:
                self.alive_at = self.empty_at
                self.write("alive", self.alive_at, self.overflows())
            remaining = deadline - time.monotonic()
            if remaining <= 0:
                return
            select.select([self.listener], [], [], min(remaining, 0.05))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--logs", type=Path, required=True, help="the folder for ENDPOINT.log")
    parser.add_argument(
        "--to", nargs="*", default=[], help="endpoints to send to, in turn; its own is skipped"
    )
    parser.add_argument("--rate", type=float, default=100, help="datagrams a second, in all")
    parser.add_argument("--poisson", action="store_true", help="exponential gaps instead of even ones")
    parser.add_argument("--bytes", type=int, default=128, help="IP bytes in each, the same for every probe")
    parser.add_argument("--wait", type=float, default=0.5, help="seconds to listen before sending")
    parser.add_argument("--seconds", type=float, default=float("inf"), help="how long to send")
    parser.add_argument("--linger", type=float, default=0, help="seconds to go on after SIGINT")
    options = parser.parse_args()
    if options.linger > 0:
        signal.signal(signal.SIGALRM, signal.default_int_handler)
        signal.signal(signal.SIGINT, lambda *_: signal.setitimer(signal.ITIMER_REAL, options.linger))

    name = os.environ["SKEIN_ENDPOINT"]
    probe = Probe(name, options.logs, options.bytes)
    peers = [(peer, socket.gethostbyname(peer)) for peer in options.to if peer != name]
    gaps = random.Random(name)
    due = time.monotonic() + options.wait
    end = due + options.seconds
    try:
        for number in range(MAX_DATAGRAMS if peers else 0):
            if due >= end:
                break
            probe.listen_until(due)
            probe.send(number, *peers[number % len(peers)])
            due += gaps.expovariate(options.rate) if options.poisson else 1 / options.rate
        probe.listen_until(float("inf"))
    except KeyboardInterrupt:
        probe.write("alive", probe.empty_at, probe.overflows())


if __name__ == "__main__":
    main()
