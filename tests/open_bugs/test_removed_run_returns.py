"""A host that has been out of the cluster should bring back no run that was removed meanwhile."""

from marks import open_bug
from test_returning_hosts import Lender


@open_bug("removed-run-returns-with-an-old-host")
def test_a_run_stays_removed_though_every_host_was_replaced_while_one_was_out(skein, local_cluster):
    lab = Lender(skein, local_cluster(3), 0, 1)
    lab.up(lab.own, 0)
    lab.up(lab.own, 2)
    lab.remove(lab.own)
    lab.up(lab.own, 1, 2)
    assert lab.listed() == {}
