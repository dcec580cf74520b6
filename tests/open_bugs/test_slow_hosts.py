"""What becomes of a run whose hosts are slow, or short of cores."""

import time

import pytest
from marks import open_bug
from support.network import needs_delay_line
from support.scenario import scenario
from test_order import LIGHT, lab_with_slow

pytestmark = pytest.mark.faults


@needs_delay_line
@open_bug("lockstep-test-keeps-a-slow-host")
def test_loose_order_is_not_chosen_while_leaving_hosts_out_would_do(skein, machines):
    lab = lab_with_slow(machines, ["h1", "h2"])
    order = skein("doctor", *lab.options, "--order", skein.write(LIGHT), "--json", "--seconds", 1).json()
    assert order["order"]["sync"] == "exact"


@open_bug("silent-hosts-leave-no-result")
def test_a_run_has_a_result_though_its_hosts_get_no_core_for_a_while(skein, local_cluster):
    cluster = local_cluster(3)
    run = skein.start_run(scenario(duration="3 s"), *cluster.options)
    skein.wait_for_run_time(run, 0.2, *cluster.options)
    with cluster.paused("h0"), cluster.paused("h1"), cluster.paused("h2"):
        deadline = time.monotonic() + 20
        while run.status is None and time.monotonic() < deadline:
            time.sleep(0.1)
    run.wait()
    assert (run.out / "summary.json").exists(), str(run)
