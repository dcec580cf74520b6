"""Whoever waits for a killed host's last records has then also outlasted its processes."""

import contextlib
import fcntl
import os
import signal
from pathlib import Path

from support.scenario import scenario


def is_keeper(pid):
    with contextlib.suppress(OSError):
        return b"--keep-ring" in Path(f"/proc/{pid}/cmdline").read_bytes()


def test_the_last_entries_stay_locked_until_their_writer_has_gone(skein, local_cluster):
    cluster = local_cluster(1)
    run = skein.start_run(scenario(duration="1 h"), *cluster.options)
    skein.wait_for_run_time(run, 0.5, *cluster.options)
    keepers = list(filter(is_keeper, skein.processes()))
    files = [path.open() for path in skein.folder.rglob("entries-*")]
    assert keepers and files
    os.kill(cluster.pid("h0"), signal.SIGKILL)
    for file in files:
        with file:
            fcntl.flock(file, fcntl.LOCK_SH)
    assert not [pid for pid in keepers if Path(f"/proc/{pid}/exe").exists()]
