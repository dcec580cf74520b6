"""A link keeps its packets in order, whoever may cut it."""

import sys

from marks import open_bug
from support.offline import MS, event, send, stream, world


@open_bug("overtaking-on-a-link-that-orders-may-cut")
def test_a_link_that_was_down_as_its_delay_ended_keeps_its_order(skein):
    program = skein.folder / "idle.py"
    program.write_text("import sys\nfor _ in sys.stdin: print('{}', flush=True)\n")
    (skein.folder / "hops.csv").write_text("time_s,node,destination,next\n0,s/0/0,b,s/0/1\n")
    link = ["s/0/0", "s/0/1"]
    settings = world(
        endpoints=[{"name": name, "satellite": satellite} for name, satellite in zip("ab", link)],
        handover={"in_flight": "drop"},
        routing={"controller": f"{sys.executable} {program}", "next_hops": "hops.csv"},
        events=[
            event(0, 200 * MS, link=link, delay="150 ms"),
            event(180 * MS, 220 * MS, link=link, down=True),
        ],
    )
    rows = send(skein, settings, stream("a", "b", MS, 300 * MS)).packets
    due = [row["due_ns"] for row in rows if row["fate"] == "delivered"]
    assert due == sorted(due)
