import pytest
from marks import open_bug
from test_slow_machines import assert_relief, has_a_thin_link, thin_a_relieved_hosts_link


@open_bug("crowded-hosts-hide-a-thin-link", is_steady=False)
@pytest.mark.parametrize("busy_loops", [0, 8])
def test_a_thin_link_is_relieved_on_shared_cores(skein, machines, busy_loops):
    for _ in range(busy_loops):
        skein.spawn(["sh", "-c", "while :; do :; done"], "other")
    assert_relief(skein, machines(3), has_a_thin_link, "h2", 1)


@open_bug("crowded-hosts-hide-a-thin-link", is_steady=False)
@pytest.mark.parametrize("end", ["eth0", "to-h2"], ids=["from-it", "to-it"])
def test_a_thin_link_stops_no_run_on_shared_cores(skein, machines, end):
    thin_a_relieved_hosts_link(skein, machines(3), end)
