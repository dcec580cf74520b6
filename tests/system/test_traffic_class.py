"""packets.csv has each packet's DSCP and ECN codepoint, as sent and as delivered."""

import pytest
from support.offline import MS, send, stream, world
from support.program import LATE, Result
from support.scenario import scenario

NOT_ECT, ECT_1, ECT_0, CE = range(4)
COLUMNS = ("dscp", "ecn", "delivered_dscp", "delivered_ecn")


@pytest.mark.parametrize("version, header", [(4, 28), (6, 48)])
def test_every_codepoint_is_told_apart(skein, version, header):
    classes = [(0, NOT_ECT), (46, ECT_1), (8, ECT_0), (63, CE)]
    pings = [f"ping -{version} -c 1 -Q {4 * dscp + ecn} -s {100 + ecn} new-york &" for dscp, ecn in classes]
    result = skein.run(
        scenario(duration="2 s", apps=[{"on": "london", "command": " ".join(pings) + " wait"}])
    )

    def classes_in(result):
        rows = [row for row in result.packets if row["from"] == "london"]
        return {row["bytes"] - header - 100: tuple(row[column] for column in COLUMNS) for row in rows}

    assert classes_in(result) == {ecn: (dscp, ecn, dscp, ecn) for dscp, ecn in classes}
    skein("replay", result.folder, "--out", "replay", expect=(0, LATE))
    assert classes_in(Result(skein.folder / "replay")) == classes_in(result)


@pytest.mark.parametrize("ends", ["av", "va"])
def test_a_mark_shows_only_in_what_was_delivered(skein, ends):
    link = {
        "up_rate": "10 Mbit/s",
        "down_rate": "10 Mbit/s",
        "queue": "300 packets",
        "discipline": "fq_codel",
    }
    packets = stream(*ends, every=MS // 2, until=500 * MS, bytes=1500, dscp=10, ecn=ECT_0)
    result = send(skein, world(link), packets, hosts=2)
    assert {(row["fate"], *(row[column] for column in COLUMNS)) for row in result.packets} == {
        ("delivered", 10, ECT_0, 10, ECT_0),
        ("delivered", 10, ECT_0, 10, CE),
        ("queue_full", 10, ECT_0, None, None),
    }
