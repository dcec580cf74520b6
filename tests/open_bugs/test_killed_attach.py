"""What a cable holds when its command is killed."""

import os
import signal

from marks import open_bug
from support.program import DEGRADED, FINISHED
from test_attach import ASK, BURST, lab, outer_end_of, pytestmark  # noqa: F401


@open_bug("killed-attach-loses-waiting-frames")
def test_frames_that_die_with_the_cable_have_rows(skein, lab):  # noqa: F811
    container = lab.container()
    cable = lab.attach("--netns", container.pid)
    container(f"{ASK} 10.0.0.2")
    outer_end = outer_end_of(cable)
    os.kill(outer_end, signal.SIGSTOP)
    container(f"{BURST} 10.0.0.2 800 100")
    os.kill(outer_end, signal.SIGKILL)
    cable.wait()
    skein("stop", expect=None)
    assert len(lab.run.result((DEGRADED, *FINISHED)).packets) >= 800
