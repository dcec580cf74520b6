"""buckets.csv ends with the last whole epoch."""

from marks import open_bug
from support.offline import MS, send, stream, world


@open_bug("buckets-lack-last-epoch")
def test_every_drop_is_in_a_row_of_its_bucket(skein):
    time = {"dilation": 0, "epoch": "3 s"}
    settings = world(
        {"up_rate": "1 Mbit/s", "queue": "200 ms"}, duration="10 s", time=time, record={"buckets": True}
    )
    result = send(skein, settings, stream("a", "v", 5 * MS, 10_000 * MS))
    assert sum(row["queue_full"] for row in result.table("buckets")) == result.summary["real"]["queue_full"]
