"""`skein stop` without a cluster, whose hosts end with their run."""

import signal
import tomllib

from support.scenario import scenario
from support.waiting import wait_until


def test_a_stop_succeeds_though_another_host_takes_the_port(skein, machines):
    skein.prefix = machines(1).network.on("h0")  # So that no other test can take it.
    linger = "trap 'touch stopping' INT; touch started; until [ -e go ]; do sleep 0.05; done"
    run = skein.start_run(
        scenario(duration="600 s", grace="60 s", apps=[{"on": "london", "command": linger}])
    )
    wait_until((skein.folder / "started").exists, "the application")
    skein.wait_for_run_time(run, 0)
    (file,) = skein.folder.glob("data/skein/live/*/cluster.toml")
    (host,) = tomllib.loads(file.read_text())["hosts"]

    stop = skein.start("stop")
    wait_until((skein.folder / "stopping").exists, "the stop")
    stop.signal(signal.SIGSTOP)
    (skein.folder / "go").touch()
    run.wait()
    skein("cluster", "init", "other/cluster.toml", f"h0=127.0.0.1:{host['port']}")
    skein("cluster", "up", "other/cluster.toml")
    stop.signal(signal.SIGCONT)
    assert "has stopped" in stop.wait(0).stdout
