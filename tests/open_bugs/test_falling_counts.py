"""What `status` counts."""

from marks import open_bug
from support.scenario import background_load, scenario


@open_bug("view-flips-sides-in-mid-run")
def test_no_count_falls_when_a_host_that_is_down_dies(skein, machines):
    cluster = machines(3)
    cluster.start()
    run = skein.start_run(scenario(duration="10 min", **background_load()), "--hosts", 3, *cluster.options)
    skein.wait_for_run_time(run, 1, *cluster.options)
    cluster.network.cut(["h0"], ["h1", "h2"])
    before = skein.wait_for_run_time(run, 20, *cluster.options)
    cluster.kill(["h0"])
    after = skein("status", "--json", *cluster.options).json()
    assert after["releases"]["total"] >= before["releases"]["total"]
