#!/usr/bin/python3
"""A real user for users.py: `receive`, or `send HOST [BYTES THINK_S]`.

A sender with no size never ends. One with a size prints when each object ended, and how long it took.
"""

import random
import signal
import socket
import sys
import threading
import time


def drain(connection: socket.socket) -> None:
    with connection:
        while connection.recv(1 << 20):
            pass


def receive() -> None:
    server = socket.create_server(("", 80))
    while True:
        threading.Thread(target=drain, args=(server.accept()[0],)).start()


def send_for_ever(address: tuple[str, int]) -> None:
    time.sleep(random.uniform(0, 0.1))
    connection, block = socket.create_connection(address), bytes(1 << 20)
    while True:
        connection.sendall(block)


def send_objects(address: tuple[str, int], size: int, think_s: float) -> None:
    began = time.monotonic()
    while True:
        time.sleep(random.expovariate(1 / think_s))
        start = time.monotonic()
        with socket.create_connection(address) as connection:
            connection.sendall(bytes(size))
            connection.shutdown(socket.SHUT_WR)
            connection.recv(1)
        print(time.monotonic() - began, time.monotonic() - start, flush=True)


def main(verb: str, host: str = "", size: str = "", think_s: str = "") -> None:
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    if verb == "receive":
        return receive()
    address = socket.gethostbyname(host), 80
    send_objects(address, int(size), float(think_s)) if size else send_for_ever(address)


if __name__ == "__main__":
    main(*sys.argv[1:])
