"""This machine's congestion controls."""

from pathlib import Path


def _listed(name):
    return Path(f"/proc/sys/net/ipv4/tcp_{name}").read_text().split()


LOADED = _listed("available_congestion_control")
ALLOWED = _listed("allowed_congestion_control")
BARRED = [name for name in LOADED if name not in ALLOWED]
# Of an endpoint that names none.
DEFAULT = "cubic" if "cubic" in ALLOWED else _listed("congestion_control")[0]
