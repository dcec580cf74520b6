"""Random scenarios in which real and synthetic packets fight for the same queues."""

import shlex
import sys
from pathlib import Path

from .scenario import PLACES, SHELL, endpoint, scenario

# Its planes nearly meet at the poles, so some links between hosts are a few kilometres long.
POLAR = {"name": "s", "altitude": "1100 km", "inclination": 89, "planes": 16, "per_plane": 24, "phasing": 0}


def whole_epochs_ms(time, milliseconds):
    """Rounded up. `time` is the scenario's table."""
    epoch_ms = int(time["epoch"].removesuffix(" ms"))
    return -(-milliseconds // epoch_ms) * epoch_ms


def _events(draw, names, shell, time):
    def span():
        start = draw.randint(300, 3000)
        at = whole_epochs_ms(time, start)
        until = whole_epochs_ms(time, max(start + draw.randint(50, 900), at + 1))
        return {"at": f"{at} ms", "until": f"{until} ms"}

    def satellite():
        return f"s/{draw.randrange(shell['planes'])}/{draw.randrange(shell['per_plane'])}"

    return [
        {**span(), "node": names[0], "down": True},
        {**span(), "node": names[1], "rate": "300 kbit/s"},
        *({**span(), "node": name, "down": True} for name in sorted({satellite() for _ in range(20)})),
    ]


def congested_scenario(draw, shell=None, seconds=4):
    """`draw` is a random.Random. A terminal of each discipline, and a server right at its gateway."""
    shell = shell or draw.choice([SHELL, POLAR])
    *names, hub = draw.sample(sorted(PLACES), 4)
    disciplines = draw.sample(["tail_drop", "head_drop", "fq_codel"], 3)
    everyone = [*names, "server"]
    seed = draw.randrange(1000)
    sender = [sys.executable, "-S", str(Path(__file__).with_name("mixed_sender.py")), str(seed), *everyone]
    time = {"dilation": draw.choice([1, 15]), "epoch": draw.choice(["20 ms", "100 ms"])}
    return scenario(
        seed=seed,
        duration=f"{seconds} s",
        shells=[shell],
        time=time,
        handover={"slot": "15 s", "outage": draw.choice(["0 ms", "30 ms"])},
        isl={"rate": f"{draw.choice([3, 6])} Mbit/s", "queue": "30 ms"},
        gateway={"rate": "8 Mbit/s", "min_elevation": 15},
        terminal={
            "up_rate": "5 Mbit/s",
            "down_rate": "4 Mbit/s",
            "min_elevation": 15,
            "access_jitter": draw.choice(["0 ms", "2 ms"]),
            "loss": "0.5 %",
        },
        gateways=[{"name": "hub", "lat": PLACES[hub][0], "lon": PLACES[hub][1]}],
        endpoints=[
            *(endpoint(name, discipline=each) for name, each in zip(names, disciplines)),
            {"name": "server", "gateway": "hub", "mtu": 1300},
        ],
        terminals=[{"name": "users", "count": 500, "lat_range": [-50, 50]}],
        traffic=[
            {"from": "users", "to": "users", "rate": "100 Mbit/s"},
            {"from": "users", "to": "gateway", "rate": "6 Mbit/s", "size": "300 B"},
        ],
        events=_events(draw, draw.sample(names, 2), shell, time),
        apps=[
            {"on": everyone, "command": f"exec {shlex.join(sender)}"},
            {"on": names[0], "start": "200 ms", "command": "traceroute -n -q 1 -w 0.5 server || true"},
        ],
    )
