"""What only the outer end of `skein attach` knows."""

import os
import signal
from pathlib import Path

from marks import open_bug
from support.program import DEGRADED, FINISHED
from test_attach import ASK, BURST, lab, outer_end_of, pytestmark, python, while_paused  # noqa: F401


def count_rows(skein, run):
    skein("stop", expect=None)
    return len(run.result((DEGRADED, *FINISHED)).packets)


@open_bug("lost-joined-frame-has-one-row")
def test_each_segment_that_the_cable_has_no_room_for_has_a_row(skein, lab):  # noqa: F811
    sends = int(Path("/proc/sys/net/core/rmem_max").read_text()) // 200
    pairs = f"""
import socket
own = socket.socket(type=socket.SOCK_DGRAM)
own.setsockopt(socket.SOL_UDP, 103, 10)  # UDP_SEGMENT
for _ in range({sends}):
    own.sendto(bytes(20), ("10.0.0.99", 9))
"""
    phone = lab.wired()
    while_paused(lab.cables[0], lambda: phone(python(pairs)))
    assert count_rows(skein, lab.run) >= 2 * sends


@open_bug("frames-die-with-a-cables-end")
def test_frames_that_die_with_the_cable_have_rows(skein, lab):  # noqa: F811
    container = lab.container()
    cable = lab.attach("--netns", container.pid)
    container(f"{ASK} 10.0.0.2")
    outer_end = outer_end_of(cable)
    os.kill(outer_end, signal.SIGSTOP)
    container(f"{BURST} 10.0.0.2 800 100")
    os.kill(outer_end, signal.SIGKILL)
    cable.wait()
    assert count_rows(skein, lab.run) >= 800
