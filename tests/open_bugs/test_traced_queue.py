"""A run's first second should not depend on how long the run may last."""

from marks import open_bug
from support.offline import MS, send, stream, world


@open_bug("traced-queue-depends-on-duration")
def test_a_traced_links_queue_is_the_same_in_a_longer_run(skein):
    (skein.folder / "trace.csv").write_text("time_s,rate_mbps\n0,2\n2,200\n")
    link, packets = {"trace": "trace.csv", "queue": "50 ms"}, stream("a", "v", MS, 200 * MS, bytes=1250)
    short, long = (send(skein, world(link, duration=duration), packets) for duration in ("2 s", "10 s"))
    assert [row["fate"] for row in short.packets] == [row["fate"] for row in long.packets]
