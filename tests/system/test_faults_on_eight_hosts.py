"""What loses no host of three loses none of eight, where each has seven links to mend at once."""

import pytest
from support.scenario import scenario

pytestmark = pytest.mark.busy


def start_run(skein, cluster):
    cluster.start()
    run = skein.start_run(scenario(duration="8 s"), *cluster.options, "--hosts", 8, "--sync", "exact")
    skein.wait_for_run_time(run, 0.5, *cluster.options)
    return run


def test_a_short_cut_loses_no_host(skein, machines):
    cluster = machines(8)
    run = start_run(skein, cluster)
    cluster.network.cut_for(["h7"], cluster.names[:7], 1.75)
    assert not run.result().lost_hosts


@pytest.mark.alone
def test_a_host_that_only_one_other_reaches_is_kept(skein, machines):
    cluster = machines(8)
    run = start_run(skein, cluster)
    cluster.network.cut(["h7"], cluster.names[1:7])
    assert not run.result().lost_hosts
    assert cluster.hosts["h7"].output.count("by way of h0") == 6
