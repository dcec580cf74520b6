"""A host that dies while a result is being fetched."""

import signal

from support.processes import kill
from support.program import INCOMPLETE
from support.scenario import scenario
from support.waiting import wait_until


def test_fetch_exits_5_if_its_host_dies_in_mid_download(skein, local_cluster):
    cluster = local_cluster(1)
    skein.run(scenario(duration="200 ms"), "--offline", *cluster.options)
    out = skein.folder / "fetched"
    # The folder is made between the host's answer and the download. `fetch` is stopped as it makes it.
    skein.prefix = [
        "strace",
        "-o",
        "trace",
        "-P",
        out,
        "-e",
        "trace=mkdir",
        "-e",
        "inject=mkdir:signal=STOP:when=1",
    ]
    fetch = skein.start("fetch", "last", "--out", out, *cluster.options)
    trace = skein.folder / "trace"
    wait_until(lambda: trace.exists() and "stopped by SIGSTOP" in trace.read_text(), "fetch to stop")
    kill(cluster.pid("h0"))
    fetch.signal(signal.SIGCONT)
    assert "`skein fetch` tries again" in fetch.wait(INCOMPLETE).stderr
