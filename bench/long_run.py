#!/usr/bin/python3
"""Times saving, `explain`, `fetch` and `replay` after an offline run with many real packets.

Twenty downloads fill their links, so their packets wait in long queues and some are lost. Their
acknowledgements and 180 calls make up the rest. It needs about 200 bytes of disk for each packet.
"""

import argparse
import os
import random
import subprocess
import tempfile
import time
from pathlib import Path

PACKETS_PER_S = 400_000
PAIRS, DOWNLOADS = 200, 20
DATA_SHARE, ACK_SHARE = 0.62, 0.31
STEPS = ("explain", "fetch", "replay")

# Download N gets a share that grows with N.
LIST_PACKETS = f"""BEGIN {{
  srand(seed); print "sent_ns,from,to,bytes,protocol,src_port"
  for (n = 0; n < packets; n++) {{
    sent = (n + rand()) * {1e9 / PACKETS_PER_S}; kind = rand(); pair = int({DOWNLOADS} * sqrt(rand()))
    if (kind < {DATA_SHARE}) {{ way = 0; size = "1500,6" }}
    else if (kind < {DATA_SHARE + ACK_SHARE}) {{ way = 1; size = "52,6" }}
    else {{
      pair = {DOWNLOADS} + int({PAIRS - DOWNLOADS} * rand()); way = int(2 * rand())
      size = int(100 + 1100 * rand()) ",17"
    }}
    printf "%.0f,e%d,e%d,%s,%d\\n", sent, 2 * pair + way, 2 * pair + 1 - way, size, 40000 + pair
  }}
}}"""


def scenario(packets: int, seed: int) -> str:
    draw = random.Random(seed)
    text = f"""
seed = {seed}
duration = "{packets // PACKETS_PER_S + 1} s"
time = {{ dilation = 1 }}
shells = [{{ name = "s", planes = 72, per_plane = 22, altitude = "550 km", inclination = 53 }}]
"""
    for number in range(2 * PAIRS):
        text += f'[[endpoints]]\nname = "e{number}"\nlat = {draw.uniform(-50, 50)}\n'
        text += f"lon = {draw.uniform(-180, 180)}\n"
        if number < 2 * DOWNLOADS:
            offered = 12_000 * PACKETS_PER_S * DATA_SHARE * (2 * (number // 2) + 1) / DOWNLOADS**2
            text += f'up_rate = "1 Gbit/s"\ndown_rate = "{0.99 * offered:.0f} bit/s"\n'
            text += f'queue = "{draw.randrange(20, 300)} ms"\n'
    return text


class Lab:
    def __init__(self, program: Path, folder: Path) -> None:
        self.program, self.folder = program, folder

    def start(self, *words: object) -> "subprocess.Popen[str]":
        return subprocess.Popen(
            [self.program, *map(str, words)],
            cwd=self.folder,
            env={**os.environ, "XDG_DATA_HOME": str(self.folder / "data")},
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )

    def time(self, *words: object) -> None:
        began = time.monotonic()
        command = self.start(*words)
        said, _ = command.communicate()
        if command.returncode != 0:
            raise SystemExit(said)
        print(f"{time.monotonic() - began:7.2f} s ", *words, flush=True)

    def run(self, packets: int, seed: int, hosts: int) -> None:
        """Saving counts from when the last part was written."""
        (self.folder / "long.toml").write_text(scenario(packets, seed))
        with (self.folder / "list.csv").open("w") as table:
            words = ["awk", "-v", f"packets={packets}", "-v", f"seed={seed}", LIST_PACKETS]
            subprocess.run(words, stdout=table, check=True)
        self.time("run", "long.toml", "--offline", "--packets", "list.csv", "--hosts", hosts)
        parts = [part.stat() for part in self.folder.glob("data/skein/**/runs/*/part-*")]
        saving = time.time() - max(part.st_mtime for part in parts)
        print(f"{saving:7.2f} s  of that, saving {sum(part.st_size for part in parts) / 1e6:.0f} MB of parts")
        (self.folder / "list.csv").unlink()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--skein", type=Path, default=Path(__file__).parents[1] / "build/skein")
    parser.add_argument("--millions", type=float, default=10)
    parser.add_argument("--hosts", type=int, default=1)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--steps", nargs="*", choices=STEPS, default=STEPS)
    parser.add_argument(
        "--keep", type=Path, help="a folder whose run serves again, or is made and left there"
    )
    given = parser.parse_args()
    packets = int(1e6 * given.millions)

    with tempfile.TemporaryDirectory(dir=".") as scratch:
        out = Path(scratch).resolve() / "out"
        lab = Lab(given.skein.resolve(), (given.keep or Path(scratch)).resolve())
        lab.folder.mkdir(exist_ok=True)
        if not (lab.folder / "data").exists():
            lab.run(packets, given.seed, given.hosts)
        ids = [64 * random.randint(1, packets), 64 * packets] if "explain" in given.steps else []
        for packet in ids:
            lab.time("explain", "last", packet)
        if "fetch" in given.steps:
            lab.time("fetch", "last", "--out", out)
            for packet in ids:
                lab.time("explain", out, packet)
        if "replay" in given.steps:
            lab.time("replay", out if out.exists() else "last")


if __name__ == "__main__":
    main()
