"""What a result says of output that a full disk refused."""

from marks import open_bug
from support.waiting import wait_until
from test_output_in_the_store import run_until


@open_bug("full-and-cut-host-output-short-without-a-word")
def test_output_that_a_full_and_cut_off_host_lost_is_named(skein, machines):
    cluster = machines(3)
    cluster.use_small_disk("h0")
    cluster.start()
    begun, go, done = (skein.folder / name for name in ("begun", "go", "done"))
    command = f"seq 1000; touch {begun}; until [ -e {go} ]; do sleep 0.1; done; seq 1001 100000; touch {done}"
    run = run_until(skein, cluster, command, begun, "--hosts", "3")
    run_id = skein.wait_for_run_time(run, 1, *cluster.options)["run"]
    cluster.fill_disk("h0")
    cluster.network.cut_for(["h0"], ["h1", "h2"], 3.5)
    go.touch()
    wait_until(done.exists, "the output")
    skein("stop", *cluster.options, expect=None)
    run.wait()
    cluster.free_disk("h0")
    skein("cluster", "up", cluster.file, expect=None)
    said = skein("fetch", run_id, "--revision", "latest", "--out", "latest", *cluster.options).stdout
    lines = len((skein.folder / "latest/apps/w.out").read_text().split())
    assert lines == 100_000 or "output" in said or "files" in said
