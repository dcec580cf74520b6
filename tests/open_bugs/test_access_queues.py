"""What a result says about an endpoint's own queue and link."""

import sys

from marks import open_bug
from support.scenario import PLACES, scenario

PLACE = dict(zip(("lat", "lon"), PLACES["madrid"]))

# 4,000 packets of 1,500 bytes, at up to 24 Mbit/s.
FLOOD = """
import socket, time
out, start = socket.socket(type=socket.SOCK_DGRAM), time.monotonic()
for number in range(4000):
    time.sleep(max(0, start + number / 2000 - time.monotonic()))
    out.sendto(bytes(1472), ("server", 9))
"""


def flood_from(skein, home, **settings):
    """The queue has room for the whole flood."""
    (skein.folder / "flood.py").write_text(FLOOD)
    endpoints = [{"name": "home", **PLACE, "queue": "5000 packets", **home}]
    return skein.run(
        scenario(
            duration="4 s",
            time={"dilation": 0},
            gateways=[{"name": "g", **PLACE}],
            endpoints=[*endpoints, {"name": "server", "gateway": "g"}],
            apps=[{"on": "home", "command": f"{sys.executable} flood.py"}],
            **settings,
        )
    )


@open_bug("explain-calls-codel-drop-full")
def test_a_drop_by_codel_is_not_put_down_to_a_full_queue(skein):
    result = flood_from(skein, {"up_rate": "10 Mbit/s", "discipline": "fq_codel"})
    dropped = next(row for row in result.packets if row["fate"] == "queue_full")
    assert "no room" not in skein("explain", result.folder, dropped["id"]).stdout
