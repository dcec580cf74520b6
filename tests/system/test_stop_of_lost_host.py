"""A run that its hosts stop by themselves does not wait for a host that they have lost."""

import itertools
import signal
import time

import pytest
from support.program import DEGRADED
from support.scenario import background_load, scenario
from support.waiting import wait_until

pytestmark = pytest.mark.faults


@pytest.mark.no_moves
def test_a_lost_host_is_stopped_once_the_others_have_fallen_behind(skein, machines):
    cluster = machines(3)
    cluster.start()
    settings = {**scenario(duration="600 s"), **background_load(packets_per_s=1000)}
    client = skein.start_run(settings, "--hosts", 3, "--sync", "exact", *cluster.options)
    skein.wait_for_run_time(client, 0.5, *cluster.options)
    cluster.network.cut(["h2"], ["h0", "h1"])
    wait_until(lambda: "h2 down" in client.stderr, "the loss")

    # In exact order each waits for the other. Awake only in turns, they fall behind, yet neither is silent.
    turns = itertools.cycle([("h0", "h1"), ("h1", "h0")])

    def take_a_turn():
        asleep, awake = next(turns)
        cluster.signal([asleep], signal.SIGSTOP)
        cluster.signal([awake], signal.SIGCONT)
        time.sleep(0.2)
        return "draining and saving" in client.stderr

    wait_until(take_a_turn, "the stop")
    cluster.signal(["h0", "h1"], signal.SIGCONT)
    result = client.result(DEGRADED, timeout=60)
    assert result.summary["stopped"]["reason"] == "behind" and result.lost_hosts == {"h2"}
