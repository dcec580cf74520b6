"""What the seccomp notifier that keeps output blocking misses, and what it costs."""

import shlex
import sys

from marks import open_bug
from support import hasty
from test_standard_streams import start, wait_for_files

THROUGH_A_COPY = f"""
import os
copy = os.dup(1)
os.set_blocking(copy, False)
os.write(copy, b"o" * {hasty.SIZE})
"""
UNDER_A_TIMER = """
import os, signal
signal.signal(signal.SIGALRM, lambda *_: None)
signal.setitimer(signal.ITIMER_REAL, 0.0002, 0.0002)
for _ in range(20_000):
    os.set_blocking(1, False)
signal.setitimer(signal.ITIMER_REAL, 0)
print("never failed")
"""
WITH_A_NOTIFIER = """
import ctypes, os, platform, struct
SECCOMP = {"x86_64": 317, "aarch64": 277}[platform.machine()]
allow_all = ctypes.create_string_buffer(struct.pack("HBBI", 0x06, 0, 0, 0x7FFF0000))
libc = ctypes.CDLL(None, use_errno=True)
assert libc.prctl(38, *map(ctypes.c_long, (1, 0, 0, 0))) == 0
listener = libc.syscall(SECCOMP, 1, 1 << 3, struct.pack("HP", 1, ctypes.addressof(allow_all)))
print("listening" if listener >= 0 else os.strerror(ctypes.get_errno()))
"""


def result_of(skein, command):
    run = start(skein, {"app": f"{command}; touch app"})
    wait_for_files(skein, "app")
    skein("stop", expect=None)
    return run.result(None)


def output_of(skein, command):
    return result_of(skein, command).app_output("app")


def python(program):
    return shlex.join([sys.executable, "-Sc", program])


@open_bug("output-dropped-past-the-notifier", is_steady=False)
def test_a_program_that_writes_through_a_copy_of_its_output_loses_nothing(skein):
    assert len(output_of(skein, python(THROUGH_A_COPY))) == hasty.SIZE


@open_bug("output-dropped-past-the-notifier", is_steady=False)
def test_a_write_that_just_fitted_is_not_called_cut(skein):
    program = THROUGH_A_COPY.replace(str(hasty.SIZE), "63_000")
    assert not any(
        "may be missing" in reason for reason in result_of(skein, python(program)).summary["reasons"]
    )


@open_bug("programs-can-tell-the-notifier", is_steady=False)
def test_a_request_not_to_block_is_never_interrupted(skein):
    assert output_of(skein, python(UNDER_A_TIMER)) == "never failed\n"


@open_bug("programs-can-tell-the-notifier")
def test_an_application_may_have_a_notifier_of_its_own(skein):
    assert output_of(skein, python(WITH_A_NOTIFIER)) == "listening\n"
