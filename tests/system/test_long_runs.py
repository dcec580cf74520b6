"""Results with many real packets: their indexes, and replays on many threads."""

import random

from support.offline import MS, Packet, send, world

NAMES = [f"e{number}" for number in range(9)]


def crowd(**settings):
    terminals = [{"name": name, "lat": 5 * at, "lon": 9 * at} for at, name in enumerate(NAMES[1:])]
    return world(
        endpoints=[{"name": NAMES[0], "gateway": "g"}, *terminals],
        terminal={"up_rate": "8 Mbit/s", "down_rate": "1 Mbit/s"},
        time={"dilation": 30},
        **settings,
    )


def chatter(count):
    """Many enter at one instant, and some run out of hops."""
    draw = random.Random(1)
    return [
        Packet(
            MS * draw.randrange(1500),
            *draw.sample(NAMES, 2),
            draw.randint(40, 1500),
            ttl=draw.choice([3, 64, 64]),
        )
        for _ in range(count)
    ]


def test_no_table_depends_on_how_many_threads_serve_the_endpoints(skein):
    settings, packets = crowd(), chatter(3000)
    one, *others = (
        send(skein, settings, packets, hosts, workers) for hosts, workers in [(1, 1), (1, 8), (2, 4)]
    )
    assert {row["fate"] for row in one.packets} == {"delivered", "queue_full", "no_link"}
    for other in others:
        for table in ("packets.csv", "links.csv", "notices.csv"):
            assert (other.folder / table).read_text() == (one.folder / table).read_text()


def test_a_stored_packet_is_explained_by_its_index_as_by_its_folder(skein, local_cluster):
    table = skein.folder / "packets.csv"
    rows = (
        f"{one.sent_ns},{one.sender},{one.to},{one.bytes},{one.ttl}\n" for one in sorted(chatter(150_000))
    )
    table.write_text("sent_ns,from,to,bytes,ttl\n" + "".join(rows))
    cluster = local_cluster(2).options
    result = skein.run(crowd(), "--offline", "--packets", table, *cluster)
    assert list(skein.folder.glob("*/*/store/indexes/*/part-*"))
    told = []
    for row in (1, 50_000, 50_001, 100_000, 150_000):
        told.append(skein("explain", "last", 64 * row, *cluster).stdout)
        assert told[-1] == skein("explain", result.folder, 64 * row).stdout
    assert all(words in "".join(told) for words in ("Delivered", "Dropped", "longest wait", "it was sent"))
    assert "has no packet" in skein("explain", "last", 65, *cluster, expect=2).stderr
    skein("rm", "last", *cluster)
    assert not list(skein.folder.glob("*/*/store/indexes/*"))
