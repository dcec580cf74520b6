"""seconds.csv of an offline run, which does not wait for the thread that records it."""

import collections
import csv

import pytest
from support.offline import MS, send, stream, world


@pytest.mark.parametrize("hosts", [1, 2])
def test_real_packets_count_in_their_own_second(skein, hosts):
    packets = stream("a", "v", every=10 * MS, start=3000 * MS, until=8000 * MS)
    result = send(skein, world(duration="12 s"), packets, hosts)
    offered, delivered = collections.Counter(), collections.Counter()
    with (result.folder / "seconds.csv").open() as table:
        for row in csv.DictReader(table):
            offered[int(row["second"])] += int(row["offered"])
            delivered[int(row["second"])] += int(row["delivered"])
    assert +offered == dict.fromkeys(range(3, 8), 100)
    assert all(abs(delivered[second] - 100) <= 3 for second in range(3, 8)), delivered
