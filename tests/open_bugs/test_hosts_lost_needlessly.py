"""Faults of the network between hosts that should lose none."""

import os

from marks import open_bug
from support.scenario import scenario


def start_run(skein, cluster):
    cluster.start()
    options = ("--hosts", len(cluster.names), "--sync", "exact")
    run = skein.start_run(scenario(duration="8 s"), *cluster.options, *options)
    skein.wait_for_run_time(run, 0.5, *cluster.options)
    return run


@open_bug("short-cut-loses-a-host-on-crowded-cores", is_steady=False)
def test_a_cut_of_nearly_the_timeout_loses_none_of_twelve_hosts_on_two_cores(skein, machines):
    cluster = machines(12)
    for name in cluster.names:
        cluster.give_cores(name, sorted(os.sched_getaffinity(0))[:2])
    run = start_run(skein, cluster)
    cluster.network.cut_for(["h0"], cluster.names[1:], 1.95)
    assert not run.result().lost_hosts
