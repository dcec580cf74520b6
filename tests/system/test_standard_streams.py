"""All that an application prints reaches its files, whatever it does with its descriptors."""

import os
import shlex
import signal
import subprocess
import sys

import pytest
from support import hasty
from support.program import DEGRADED
from support.scenario import endpoint, scenario
from support.waiting import wait_until


def start(skein, commands, *options, **settings):
    apps = [{"name": name, "on": "london", "command": command} for name, command in commands.items()]
    return skein.start_run(scenario(duration="600 s", apps=apps, **settings), *options)


def wait_for_files(skein, *names):
    wait_until(lambda: all((skein.folder / name).exists() for name in names), f"the files {names}")


def run_until_ready(skein, commands, **settings):
    """Each command touches the file of its own name."""
    run = start(skein, commands, **settings)
    wait_for_files(skein, *commands)
    skein("stop", expect=None)
    return run.result()


def test_opening_a_standard_stream_by_name_erases_nothing(any_user):
    command = (
        "echo 1; echo a >&2; echo 2 > /dev/stdout; echo b > /dev/stderr; echo 3 | tee /dev/fd/2;"
        "seq 4 100000 > /proc/self/fd/1; echo c >&2; touch named"
    )
    result = run_until_ready(any_user, {"named": command})
    assert result.app_output("named").split() == [str(number) for number in range(1, 100_001)]
    assert (result.folder / "apps/named.err").read_text() == "a\nb\n3\nc\n"


def test_a_program_that_writes_without_blocking_and_exits_loses_nothing(any_user):
    result = run_until_ready(any_user, {"hasty": f"{hasty.COMMAND}; touch hasty"})
    assert [(result.folder / f"apps/hasty.{end}").stat().st_size for end in ("out", "err")] == [
        hasty.SIZE
    ] * 2


def test_fcntl_on_any_copy_loses_nothing_and_is_never_interrupted(any_user):
    program = f"""
import ctypes, fcntl, os, signal
def stop_blocking(descriptor):
    flags = fcntl.fcntl(descriptor, fcntl.F_GETFL) | os.O_NONBLOCK
    assert ctypes.pythonapi.fcntl(descriptor, fcntl.F_SETFL, flags) == 0
    return descriptor
assert not os.get_blocking(stop_blocking(os.pipe()[1]))
signal.signal(signal.SIGALRM, lambda *_: None)
signal.setitimer(signal.ITIMER_REAL, 0.0002, 0.0002)
for _ in range(20_000):
    stop_blocking(1)
signal.setitimer(signal.ITIMER_REAL, 0)
fcntl.fcntl(1, fcntl.F_SETFL, fcntl.fcntl(1, fcntl.F_GETFL) | os.O_APPEND)
for copy in 3, os.dup(1):
    os.write(stop_blocking(copy), b"o" * {hasty.SIZE})
"""
    command = shlex.join([sys.executable, "-Sc", program])
    result = run_until_ready(any_user, {"app": f"{command} 3>&1; touch app"})
    assert len(result.app_output("app")) == 2 * hasty.SIZE


def test_a_socket_that_is_given_the_outputs_flags_stops_blocking(any_user):
    program = """
import fcntl, os, socket
own = socket.socket(socket.AF_UNIX)
fcntl.fcntl(own, fcntl.F_SETFL, fcntl.fcntl(1, fcntl.F_GETFL) | os.O_NONBLOCK)
print(os.get_blocking(own.fileno()))
"""
    result = run_until_ready(any_user, {"app": shlex.join([sys.executable, "-Sc", program]) + "; touch app"})
    assert result.app_output("app") == "False\n"


def through_a_copy(steps):
    program = f"import os, select, time\ncopy = os.dup(1)\nos.set_blocking(copy, False)\n{steps}"
    return {"app": shlex.join([sys.executable, "-Sc", program]) + "; touch app"}


WRITE_LATER = f"""
for _ in range(400):
    os.get_blocking(copy) or time.sleep(0.05)
os.write(copy, bytes({hasty.SIZE}))
"""


def test_a_copy_that_was_made_non_blocking_soon_takes_any_write(any_user):
    assert len(run_until_ready(any_user, through_a_copy(WRITE_LATER)).app_output("app")) == hasty.SIZE


def test_that_holds_for_a_program_that_outlives_its_shell(skein):
    later = f"while kill -0 $$ 2>/dev/null; do sleep 0.05; done; {through_a_copy(WRITE_LATER)['app']}"
    assert len(run_until_ready(skein, {"app": f"({later}) &"}).app_output("app")) == hasty.SIZE


def test_a_last_write_that_was_cut_short_is_reported(any_user):
    run = start(any_user, through_a_copy(f"os.write(copy, bytes({hasty.SIZE}))"))
    wait_for_files(any_user, "app")
    any_user("stop", expect=None)
    result = run.result(None)
    is_reported = any("some output of app may be missing" in reason for reason in result.summary["reasons"])
    assert is_reported == (len(result.app_output("app")) < hasty.SIZE)


def test_a_program_that_finishes_a_write_that_was_cut_short_is_not_reported(skein):
    steps = f"""
left = {hasty.SIZE}
while left:
    select.select([], [copy], [])
    left -= os.write(copy, bytes(left))
"""
    result = run_until_ready(skein, through_a_copy(steps))
    assert len(result.app_output("app")) == hasty.SIZE
    assert not any("output" in reason for reason in result.summary["reasons"])


def test_output_needs_no_more_open_files_than_a_run_is_admitted_with(skein):
    commands = {f"a{number}": f"echo printed; touch a{number}" for number in range(200)}
    skein.prefix = ["prlimit", f"--nofile={128 + 4 * len(commands)}"]
    result = run_until_ready(skein, commands)
    assert {result.app_output(name) for name in commands} == {"printed\n"}


def test_a_program_that_is_not_dumpable_loses_nothing_and_keeps_its_own_pipes(any_user):
    """As one is whose file has a capability."""
    program = f"""
import ctypes, os
assert ctypes.CDLL(None).prctl(4, *[ctypes.c_long(0)] * 4) == 0
os.dup2(os.pipe()[1], 2)
for descriptor in 1, 2:
    os.set_blocking(descriptor, False)
os.write(1, str(os.get_blocking(2)).encode().ljust({hasty.SIZE}))
"""
    result = run_until_ready(any_user, {"app": shlex.join([sys.executable, "-Sc", program]) + "; touch app"})
    output = result.app_output("app")
    assert (output.strip(), len(output)) == ("False", hasty.SIZE)


# The same for 32-bit x86, by each of its three calls.
HASTY_32 = """
static char text[1 << 20];
static int on = 1;
#define CALL(number, b, c, d) __asm__ volatile("mov %0, %%eax; int $0x80" \\
    : : "i"(number), "b"(b), "c"(c), "d"(d) : "eax", "memory")
void _start(void) {
  CALL(54, 1, 0x5421, &on);  // ioctl, FIONBIO
  CALL(55, 1, 4, 04000);     // fcntl, F_SETFL, O_NONBLOCK
  CALL(221, 1, 4, 04000);    // fcntl64
  CALL(4, 1, text, sizeof text);
  CALL(1, 0, 0, 0);
}
"""


def test_a_32_bit_program_loses_nothing_either(any_user):
    program = any_user.folder / "hasty32"
    build = ["cc", "-m32", "-nostdlib", "-static", "-fno-pic", "-o", program, "-xc", "-"]
    try:
        subprocess.run(build, input=HASTY_32, text=True, check=True)
        subprocess.run(program, stdout=subprocess.DEVNULL, check=True)
    except (OSError, subprocess.CalledProcessError):
        pytest.skip("this machine runs no 32-bit x86 programs")
    assert len(run_until_ready(any_user, {"hasty": "./hasty32; touch hasty"}).app_output("hasty")) == 1 << 20


# Runs a program where seccomp() fails, as it does under a container manager that has a notifier.
WITHOUT_NOTIFIERS = """
import ctypes, errno, os, platform, struct, sys
SECCOMP = {"x86_64": 317, "aarch64": 277}[platform.machine()]
LOAD, IF_EQUAL, RETURN, FAIL, ALLOW = 0x20, 0x15, 0x06, 0x50000, 0x7FFF0000
steps = [(LOAD, 0, 0, 0), (IF_EQUAL, 0, 1, SECCOMP),
         (RETURN, 0, 0, FAIL | errno.EBUSY), (RETURN, 0, 0, ALLOW)]
code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in steps))
prctl = lambda *words: ctypes.CDLL(None).prctl(*words, *[ctypes.c_long(0)] * 3)
assert prctl(38, ctypes.c_long(1)) == 0
assert prctl(22, ctypes.c_long(2), struct.pack("HP", len(steps), ctypes.addressof(code))) == 0
os.execv(sys.argv[1], sys.argv[1:])
"""


def test_nothing_is_lost_where_skein_can_have_no_notifier(any_user):
    any_user.prefix += [sys.executable, "-c", WITHOUT_NOTIFIERS]
    result = run_until_ready(any_user, {"app": f"{hasty.COMMAND}; touch app"})
    assert len(result.app_output("app")) == hasty.SIZE
    assert any("refused a seccomp notifier" in warning for warning in result.summary["warnings"])


def test_only_skeins_own_pipes_are_kept_blocking(any_user):
    program = """
import os
def after(descriptor, is_blocking):
    os.set_blocking(descriptor, is_blocking)
    return os.get_blocking(descriptor)
os.set_blocking(os.dup(1), False)
seen = [after(1, True), after(1, False)]
os.dup2(os.pipe()[1], 2)
print(*seen, after(2, False))
"""
    result = run_until_ready(any_user, {"own": shlex.join([sys.executable, "-Sc", program]) + "; touch own"})
    assert result.app_output("own") == "True True False\n"


def test_a_pipelines_output_is_kept_wherever_its_writer_holds_the_pipe(any_user):
    def wait(name):
        return f"sh -c 'touch {name}; exec sleep 600'"

    busy = "while :; do : >/dev/null; done"
    commands = {
        "redirected": f"{{ seq 3; {wait('redirected')} >/dev/null; true; }} | sort -r",
        "saved": f"{{ exec 3>&1 >/dev/null; seq 3 >&3; {wait('saved')}; }} | sort -r",
        "busy": f"{{ seq 3; touch busy; {busy}; }} | sort -r",
        "substituted": shlex.join(["bash", "-c", f"exec 3> >(sort -r); seq 3 >&3; {wait('substituted')}"]),
    }
    result = run_until_ready(any_user, commands, grace="60 s")
    assert {name: result.app_output(name) for name in commands} == dict.fromkeys(commands, "3\n2\n1\n")


def test_a_substituted_reader_outlasts_a_writer_that_needs_most_of_the_grace(skein):
    def writer(name):
        return (
            f"sh -c 'trap \"sleep 9; echo 2; exit\" INT; echo 1; touch {name}; while :; do sleep 0.1; done'"
        )

    commands = {
        "direct": f"{writer('direct')} > >(grep .)",
        "teed": f"exec 3>&1; {writer('teed')} | tee >(grep . >&3) >/dev/null",
    }
    in_bash = {name: shlex.join(["bash", "-c", command]) for name, command in commands.items()}
    result = run_until_ready(skein, in_bash, grace="12 s")
    assert {name: result.app_output(name) for name in commands} == dict.fromkeys(commands, "1\n2\n")


def test_a_child_whose_input_is_only_held_open_is_still_interrupted(skein):
    parent = """
import signal, subprocess
signal.signal(signal.SIGINT, lambda *_: None)
child = subprocess.Popen(['sleep', '600'], stdin=subprocess.PIPE)
open('held', 'w')
print(child.wait())
"""
    result = run_until_ready(
        skein, {"held": shlex.join(["exec", sys.executable, "-Sc", parent])}, grace="8 s"
    )
    assert result.app_output("held") == f"{-signal.SIGINT}\n"


@pytest.mark.alone
def test_what_is_printed_while_the_host_is_paused_outlives_it(skein, local_cluster):
    cluster = local_cluster(1)
    command = "touch ready; until [ -e paused ]; do sleep 0.05; done; seq 100000; touch printed; sleep 600"
    run = start(skein, {"w": command}, *cluster.options)
    wait_for_files(skein, "ready")
    os.kill(cluster.pid("h0"), signal.SIGSTOP)
    (skein.folder / "paused").touch()
    wait_for_files(skein, "printed")
    run.signal(signal.SIGKILL)
    os.kill(cluster.pid("h0"), signal.SIGKILL)
    [out] = cluster.folder.rglob("apps/w.out")
    wait_until(lambda: len(out.read_text().split()) == 100_000, "all the output")


def print_on_a_full_disk(skein, machines, lines):
    cluster = machines(4)
    cluster.use_small_disk("h1")
    cluster.start()
    command = f"echo 0; touch ready; until [ -e full ]; do sleep 0.05; done; seq {lines}; touch printed"
    run = start(skein, {"w": command}, *cluster.options, endpoints=[endpoint("london", host="h1")])
    wait_for_files(skein, "ready")
    cluster.fill_disk("h1")
    (skein.folder / "full").touch()
    wait_for_files(skein, "printed")
    return cluster, run


@pytest.mark.parametrize("is_freed", [False, True])
def test_what_is_printed_on_a_full_disk_is_kept(skein, machines, is_freed):
    cluster, run = print_on_a_full_disk(skein, machines, 100_000)
    if is_freed:
        cluster.free_disk("h1")
    skein("stop", *cluster.options, expect=None)
    assert run.result().app_output("w").split() == [str(number) for number in range(100_001)]


def test_a_gap_in_the_output_is_marked_in_the_file(skein, machines):
    cluster, run = print_on_a_full_disk(skein, machines, 3_000_000)
    cluster.free_disk("h1")
    skein("stop", *cluster.options, expect=None)
    assert run.result(DEGRADED).app_output("w").count("\nskein: output is missing here") > 0


def test_output_that_neither_disk_nor_memory_has_room_for_is_reported(skein, machines):
    cluster, run = print_on_a_full_disk(skein, machines, 3_000_000)
    skein("stop", *cluster.options, expect=None)
    assert any("some output of w is missing" in reason for reason in run.result(DEGRADED).summary["reasons"])
