"""user.py CACHE...: asks each cache for the same objects, whose popularity follows Zipf's law."""

import contextlib
import json
import os
import random
import socket
import sys
import threading
import time
from urllib.error import HTTPError
from urllib.request import urlopen

from cache import PORT

OBJECTS, ZIPF, EVERY_S, PATIENCE_S = 1000, 1.2, 0.02, 1


def fetch(cache: str, name: int, start_unix_s: float) -> None:
    with socket.socket(type=socket.SOCK_DGRAM) as port:
        port.settimeout(PATIENCE_S)
        port.connect((cache, PORT))
        began = time.time()
        try:
            port.send(b"%d" % name)
            outcome = port.recv(2000).split(b" ")[1].decode()
        except OSError:
            outcome = "lost"
        took_ms = (time.time() - began) * 1e3
    os.write(1, f"{began - start_unix_s:.3f},{cache},{outcome},{took_ms:.2f}\n".encode())


def start_of_run() -> float:
    while True:
        with contextlib.suppress(HTTPError):  # On a busy machine the API may say to ask again.
            link = json.load(urlopen(os.environ["SKEIN_API"] + "/link"))
            return float(link["unix_ns"] - link["time_ns"]) / 1e9
        time.sleep(EVERY_S)


def browse(caches: list[str]) -> None:
    start_unix_s = start_of_run()
    draws = random.Random(os.environ["SKEIN_SEED"] + os.environ["SKEIN_ENDPOINT"])
    weights = [rank**-ZIPF for rank in range(1, OBJECTS + 1)]
    print("time_s,cache,outcome,took_ms", flush=True)
    while True:
        [name] = draws.choices(range(OBJECTS), weights)
        for cache in caches:
            threading.Thread(target=fetch, args=(cache, name, start_unix_s)).start()
        time.sleep(EVERY_S)


if __name__ == "__main__":
    with contextlib.suppress(KeyboardInterrupt):
        browse(sys.argv[1:])
