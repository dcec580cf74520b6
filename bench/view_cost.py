#!/usr/bin/python3
"""Prints what the live view costs on Halyard, for several numbers of watchers.

Usage: bench/view_cost.py [OPTIONS FOR skein run]
"""

import asyncio
import os
import re
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
SKEIN = os.environ.get("SKEIN", str(ROOT / "build/skein"))
PHASE_S = 10
# Tokyo to Sydney: the first two nodes after 12,000 satellites and 300 gateways.
REQUESTS = {"state.json": 0.15, "traffic.json": 0.5, "pair/12300/12301.json": 0.5, "sky.bin": 5.0}
PACKET_THREADS = ("skein-worker", "skein-linkstate")


def cpu_s(processes: list[int]) -> float:
    """Of every thread that does not move packets or build epochs."""
    tasks = [task for process in processes for task in Path(f"/proc/{process}/task").iterdir()]
    others = [task for task in tasks if not (task / "comm").read_text().startswith(PACKET_THREADS)]
    return sum(int((task / "schedstat").read_text().split()[0]) for task in others) / 1e9


async def poll(port: int, path: str, pause_s: float, offset: float) -> None:
    await asyncio.sleep(offset * pause_s)
    while True:
        reader, writer = await asyncio.open_connection("127.0.0.1", port)
        writer.write(f"GET /{path} HTTP/1.1\r\nHost: localhost\r\nAccept-Encoding: gzip, br\r\n\r\n".encode())
        assert (await reader.read()).startswith(b"HTTP/1.1 200")
        writer.close()
        await asyncio.sleep(pause_s)


async def measure(label: str, hosts: list[int], view: list[int], port: int = 0, watchers: int = 0) -> None:
    """Each watcher asks what a page asks, as often."""
    polls = [
        asyncio.create_task(poll(port, path, pause_s, watcher / watchers))
        for watcher in range(watchers)
        for path, pause_s in REQUESTS.items()
    ]
    before = cpu_s(hosts), cpu_s(view)
    await asyncio.sleep(PHASE_S)
    used = [100 * (cpu_s(each) - start) / PHASE_S for each, start in zip((hosts, view), before)]
    assert not any(each.done() for each in polls), "a request failed"
    print(f"{label:<14} hosts' housekeeping {used[0]:5.1f}%   view {used[1]:5.1f}% of a core", flush=True)


def main() -> None:
    scenario = [str(ROOT / "examples/halyard/halyard.toml"), "--set", "duration=600 s"]
    run = subprocess.Popen([SKEIN, "run", *scenario, *sys.argv[1:]], stderr=subprocess.DEVNULL)
    started = [run]
    try:
        # By then the plots' minute is full.
        time.sleep(65)
        assert run.poll() is None, "the run ended early; give it more cores"
        hosts = [int(pid) for pid in Path(f"/proc/{run.pid}/task/{run.pid}/children").read_text().split()]
        asyncio.run(measure("no view", hosts, []))
        view = subprocess.Popen([SKEIN, "status", "--view-address", "0"], stderr=subprocess.PIPE)
        started.append(view)
        assert view.stderr
        port = int(re.findall(rb":(\d+)/", view.stderr.readline())[0])
        time.sleep(3)
        for watchers in (0, 1, 10, 100):
            asyncio.run(measure(f"{watchers} watchers", hosts, [view.pid], port, watchers))
    finally:
        for process in reversed(started):
            process.send_signal(signal.SIGINT)
            process.wait()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as store:
        os.environ["XDG_DATA_HOME"] = store
        main()
