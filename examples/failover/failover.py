#!/usr/bin/env python3
"""A call that fails over from an obstructed dish to a cellular link, from the scenario to the figure.

Usage: failover.py [FOLDER]    It takes 20 s, and needs the skein package and matplotlib.

Three callers stand behind the same mast and tree, and each has a dish and a cellular modem. One stays on its
dish. One moves when the dish has been silent for a while. One reads its notices, and moves ahead of time.
The run starts this same file as the callers, and as the server that sends their speech back.
"""

import select
import signal
import socket
import sys
import threading
import time
from pathlib import Path

import skein

CALLERS = {"stays": "Stays on the dish", "waits": "Moves after a silence", "listens": "Moves on a notice"}
PORT = 5004
FRAME_S, FRAME_BYTES = 0.02, 160
PATIENCE_S, MARGIN_S = 0.25, 0.15

SCENARIO = """
duration = "18 s"
host_timeout = "30 s"
presets = ["starlink-gen1", "starlink-gateways", "starlink"]
apps = [
  { on = "server", command = 'exec "$python" "$script" serve' },
  { on = ["stays", "waits", "listens"], command = 'exec "$python" "$script" call' },
]

[[endpoints]]
name = "server"
gateway = "Aerzen, Germany"
ground_delay = "3 ms"
"""
CALLER = """
[[endpoints]]
name = "NAME"
city = "Berlin"
obstructions = [{ azimuth = [232, 236] }, { azimuth = [218, 224], elevation = 75 }]
links = [
  { name = "dish", notice_gaps = "50 ms" },
  { name = "lte", ground = true, delay = "30 ms", jitter = "8 ms", rate = "30 Mbit/s" },
]
"""


def serve() -> None:
    server = socket.socket(type=socket.SOCK_DGRAM)
    server.bind(("", PORT))
    while True:
        server.sendto(*server.recvfrom(FRAME_BYTES))


def follow_notices(here: skein.Endpoint, gaps: dict[int, tuple[float, float]]) -> None:
    for notice in here.notices("dish"):
        start = notice["at_unix_ns"] / 1e9
        gaps[notice["at_ns"]] = (start - MARGIN_S, start + notice["outage_ns"] / 1e9 + MARGIN_S)
        if notice["kind"] == "cancelled":
            del gaps[notice["at_ns"]]


def call() -> None:
    here = skein.Endpoint()
    dish, lte = socket.socket(type=socket.SOCK_DGRAM), socket.socket(type=socket.SOCK_DGRAM)
    dish.bind((f"{here.name}.dish", 0))  # The source address chooses the link.
    lte.bind((f"{here.name}.lte", 0))
    server = (socket.gethostbyname("server"), PORT)
    gaps: dict[int, tuple[float, float]] = {}
    if here.name == "listens":
        threading.Thread(target=follow_notices, args=(here, gaps), daemon=True).start()

    due = dish_heard = time.time()
    while True:
        is_out = due - dish_heard > PATIENCE_S or any(
            start <= due < end for start, end in list(gaps.values())
        )
        if is_out and here.name != "stays":
            lte.sendto(bytes(FRAME_BYTES), server)
            dish.sendto(b"?", server)  # Its echo shows when the dish is back.
        else:
            dish.sendto(bytes(FRAME_BYTES), server)
        due += FRAME_S
        while ready := select.select([dish, lte], [], [], max(due - time.time(), 0))[0]:
            ready[0].recv(FRAME_BYTES)
            if ready[0] is dish:
                dish_heard = time.time()


def draw(result: skein.Result, path: Path) -> None:
    from matplotlib.figure import Figure  # The callers should not wait for it to load.

    packets, links = result.table("packets"), result.table("links")
    speech = packets[
        (packets["from"] == "server") & (packets.fate == "delivered") & (packets.bytes > FRAME_BYTES)
    ]
    figure = Figure(figsize=(8, 6), layout="constrained")
    figure.subplots(len(CALLERS), sharex=True, sharey=True)
    for axes, (name, title) in zip(figure.axes, CALLERS.items()):
        for link, colour in (("dish", "#0072b2"), ("lte", "#d55e00")):
            frames = speech[speech.to == f"{name}.{link}"]
            delay_ms = (frames.released_ns - frames.sent_ns + frames.lag_ns) / 1e6
            axes.plot(frames.released_ns / 1e9, delay_ms, ".", markersize=3, color=colour, label=link)
        sky = links[links.endpoint == f"{name}.dish"]
        axes.fill_between(
            sky.time_ns / 1e9, 0, 60, where=sky.obstructed == 1, color="0.88", label="obstructed"
        )
        pauses_s = speech[speech.to.str.startswith(f"{name}.")].released_ns.sort_values().diff() / 1e9
        verdict = f"{title}: {pauses_s[pauses_s > 0.1].sum():.2f} s in pauses of over 100 ms"
        axes.set(title=verdict, ylim=(0, 60))
        print(verdict)
    figure.axes[0].legend(loc="upper right", ncols=3)
    figure.supxlabel(f"time (s), in a run that is {result.verdict}")
    figure.supylabel("delay from the server (ms)")
    figure.savefig(path, dpi=100)


def study(folder: Path) -> None:
    folder.mkdir(parents=True, exist_ok=True)
    scenario = folder / "failover.toml"
    scenario.write_text(SCENARIO + "".join(CALLER.replace("NAME", name) for name in CALLERS))
    variables = {"python": sys.executable, "script": str(Path(__file__).resolve())}
    result = skein.run(scenario, folder / "result", set={"variables": variables}, hosts=2, sync="exact")
    draw(result, folder / "failover.png")
    print("written to", folder / "failover.png")


if __name__ == "__main__":
    argument = sys.argv[1] if sys.argv[1:] else "failover-out"
    if argument in ("serve", "call"):
        signal.signal(signal.SIGINT, signal.SIG_DFL)
        serve() if argument == "serve" else call()
    else:
        study(Path(argument))
