"""What a second cluster with the same keys removes should stay saved in the first."""

from marks import open_bug
from support.scenario import scenario


@open_bug("hand-started-host-brings-its-removals")
def test_a_host_that_returns_by_hand_removes_no_result(skein, local_cluster):
    cluster = local_cluster(2)
    run = skein.run(scenario(duration="100 ms"), "--offline", *cluster.options).summary["run"]
    whole, lent = cluster.file.read_text(), cluster.file.with_name("lent.toml")
    head, *hosts = whole.split("[[hosts]]")
    for file, host in zip((cluster.file, lent), hosts):
        file.write_text("[[hosts]]".join([head, host]))
        skein("cluster", "up", file)
    skein("rm", run, "--cluster", lent)
    skein("cluster", "down", lent)
    cluster.file.write_text(whole)
    skein("cluster", "up", cluster.file, "--here", "h1")
    cluster.up()
    assert run in skein("runs", *cluster.options).stdout
