"""What other programs keep in the temporary folders neither fails nor holds up a sweep's run."""

import os
import sys

import pytest
from support.program import FINISHED
from support.scenario import scenario

pytestmark = pytest.mark.skipif(
    os.geteuid() != 0 or not os.access("/dev/fuse", os.W_OK), reason="it needs root and FUSE"
)

AS_ORDINARY_USER = ["unshare", "--map-user=1000", "--map-group=1000"]

# Fills an empty /var/tmp, in a mount namespace of its own, and then runs its arguments.
NEIGHBOUR = """
import contextlib, ctypes, fcntl, os, signal, socket, subprocess, sys, threading
from pathlib import Path

libc = ctypes.CDLL(None)

def mount(source, place, kind="", flags=0, options=""):
    assert libc.mount(source.encode(), place.encode(), kind.encode(), flags, options.encode()) == 0, place

def fuse(place, mode=0o40000, user=0):
    "No server ever answers it. Once the returned device is closed, it is dead."
    Path(place).mkdir(exist_ok=True) if mode == 0o40000 else Path(place).touch()
    device = os.open("/dev/fuse", os.O_RDWR)
    mount("test", place, "fuse", 0, f"fd={device},rootmode={mode:o},user_id={user},group_id={user}")
    return device

def keep_doing(action):
    def repeat():
        while True:
            with contextlib.suppress(OSError):
                action()
    threading.Thread(target=repeat, daemon=True).start()

mount("none", "/var/tmp", "tmpfs")
os.chdir("/var/tmp")
for name in "own", "busy", "busy/mounted":
    os.mkdir(name)
mount("none", "busy/mounted", "tmpfs")
for name in "log", "own/log", "busy/mounted/input":
    Path(name).write_text("old\\n")
exec(sys.argv[2])
sys.exit(subprocess.call(sys.argv[3:], cwd=sys.argv[1]))
"""

NEIGHBOURS = {
    "dead_mounts": "for each in ('a',), ('busy/a',), ('file', 0o100000): os.close(fuse(*each))",
    "hung_mounts": "fuse('a'), fuse('busy/a'), fuse('file', 0o100000), fuse('busy/file', 0o100000)",
    "another_users_mounts": "fuse('a', user=7), fuse('busy/a', user=7), fuse('file', 0o100000, user=7)",
    "a_socket_on_a_hung_mount": """
os.mkdir('a')
os.symlink('a', 'link')
servers = {name: socket.socket(socket.AF_UNIX) for name in ('a/one', 'link/two')}
for name, server in servers.items():
    server.bind(f'/var/tmp/{name}')
fuse('a')
""",
    "huge_files": """
for name in 'huge', 'busy/huge':
    Path(name).touch()
    os.truncate(name, 1 << 40)
""",
    "closed_and_leased_files": """
os.mkdir('closed', 0)
os.mknod('unreadable', 0o100000)
os.mkfifo('pipe')
Path('leased').touch()
signal.signal(signal.SIGIO, signal.SIG_IGN)
fcntl.fcntl(os.open('leased', os.O_RDWR), fcntl.F_SETLEASE, fcntl.F_WRLCK)
""",
    "entries_and_mounts_that_come_and_go": """
def change():
    names = [f'changing-{number}' for number in range(20)]
    def mounted(name):
        os.mkdir(name)
        mount('none', name, 'tmpfs')
    def unmounted(name):
        libc.umount2(name.encode(), 2)
        os.rmdir(name)
    def bound(name):
        servers.append(socket.socket(socket.AF_UNIX))
        servers[-1].bind(f'/var/tmp/{name}')
    servers = []
    for step in os.mknod, os.remove, mounted, unmounted, os.mkfifo, os.remove, bound, os.remove:
        for name in names:
            step(name)
mount('', '/var/tmp', flags=1 << 20)  # MS_SHARED
keep_doing(change)
""",
}


@pytest.fixture(params=[[], AS_ORDINARY_USER], ids=["root", "ordinary"])
def sweep_beside(skein, request):
    def sweep(neighbour, command):
        """Returns the words that each of two runs printed."""
        own_mounts = ["unshare", "--mount", "--pid", "--kill-child", "--mount-proc"]
        skein.prefix = [*own_mounts, sys.executable, "-c", NEIGHBOUR, skein.folder, neighbour, *request.param]
        app = {"name": "app", "on": "london", "command": f"cd /var/tmp; {command}"}
        file = skein.write(scenario(duration="2 s", apps=[app]))
        skein("sweep", file, "--seeds", "1-2", "--jobs", 1, "--out", "study", expect=FINISHED, timeout=40)
        return [path.read_text().split() for path in sorted(skein.folder.glob("study/runs/*/apps/app.out"))]

    return sweep


@pytest.mark.parametrize("neighbour", NEIGHBOURS)
def test_a_run_has_its_own_files_beside(sweep_beside, neighbour):
    command = "ls; mkdir own; echo $SKEIN_SEED | tee -a log own/log >/dev/null; cat log own/log"
    assert sweep_beside(NEIGHBOURS[neighbour], command) == [[seed, seed] for seed in "12"]
