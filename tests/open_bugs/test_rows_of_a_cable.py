"""What only the outer end of `skein attach` knows."""

import os
import signal

from marks import open_bug
from support.program import DEGRADED, FINISHED
from test_attach import ASK, BURST, lab, outer_end_of, overflow_with_joined_pairs, pytestmark  # noqa: F401
from test_devices import send


def count_rows(skein, run):
    skein("stop", expect=None)
    return len(run.result((DEGRADED, *FINISHED)).packets)


@open_bug("lost-joined-frame-has-one-row")
def test_each_lost_segment_has_a_row_without_the_right_to_change_the_interface(skein, lab):  # noqa: F811
    skein.prefix = [*skein.prefix, "setpriv", "--bounding-set=-net_admin"]
    sent = overflow_with_joined_pairs(lab, lab.wired())
    assert count_rows(skein, lab.run) >= sent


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


@open_bug("veth-peers-lower-mtu-blamed-on-emulator")
def test_a_veths_other_end_is_followed_without_the_right_to_ask_about_it(skein, lab):  # noqa: F811
    skein.prefix = [*skein.prefix, "setpriv", "--bounding-set=-net_admin"]
    phone = lab.wired()
    phone(f"ip link set wire mtu 1300; {ASK} 10.0.0.2")
    send(skein, "v", (7, 7000), ["10.16.0.100"], 1400)
    skein("stop", expect=None)
    assert "emulator" not in {row["detail"] for row in lab.run.result((DEGRADED, *FINISHED)).packets}
