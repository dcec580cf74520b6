"""`skein run --offline --packets` sends a table's packets."""

import pytest
from support.offline import MS, Packet, send, stream, world
from support.program import BAD_INPUT, VALID

HEADER = "sent_ns,from,to,bytes\n"


@pytest.mark.parametrize("hosts, workers", [(1, 1), (3, 2)])
def test_a_queue_takes_what_fits_and_sends_it_at_its_rate(skein, hosts, workers):
    settings = world({"up_rate": "10 Mbit/s", "queue": "3 packets"})
    result = send(skein, settings, [Packet(5 * MS, "a", "v")] * 6, hosts, workers)
    assert [row["fate"] for row in result.packets] == ["delivered"] * 4 + ["queue_full"] * 2
    left = [hop["left_ns"] for hop in result.table("hops") if hop["from"] == "a"]
    assert left == [6 * MS, 7 * MS, 8 * MS, 9 * MS]


def test_a_row_keeps_its_fields_and_may_leave_some_out(skein):
    (skein.folder / "list.csv").write_text(
        "to,from,bytes,sent_ns,ttl,protocol,src_port,dst_port\nv,a,100,7,9,6,1,2\na,v,1500,7,,,,\n"
    )
    rows = skein.run(world(), "--offline", "--packets", "list.csv", expect=VALID).packets
    columns = ("sent_ns", "from", "to", "bytes", "ttl", "protocol", "src_port", "dst_port", "fate")
    assert [tuple(row[column] for column in columns) for row in rows] == [
        (7, "a", "v", 100, 9, 6, 1, 2, "delivered"),
        (7, "v", "a", 1500, 64, 17, 0, 0, "delivered"),
    ]


def test_its_result_is_an_ordinary_runs(skein):
    result = send(skein, world({"up_rate": "1 Mbit/s"}), stream("a", "v", every=MS, until=200 * MS), hosts=2)
    assert result.summary["replay_of"] is None
    comparison = skein("replay", "last", "--json").json()
    assert comparison["run"] == result.summary["run"] and comparison["identical"]
    again = skein.run(
        result.folder / "scenario.toml", "--offline", "--packets", result.folder / "packets.csv"
    )
    assert again.packets == result.packets


@pytest.mark.parametrize(
    "table, words",
    [
        ("sent_ns,from,to\n1,a,v\n", "bytes"),
        (HEADER + "2,a,v,100\n1,a,v,100\n", "list.csv:3: the rows must be in order"),
        (HEADER + "1600000000,a,v,100\n", "sent_ns must be a whole number from 0 to 1599999999"),
        (HEADER + "1.5,a,v,100\n", 'not "1.5"'),
        (HEADER + "1,a,v,19\n", "bytes must be a whole number from 20"),
        (HEADER + "1,g,v,100\n", 'no endpoint "g"'),
        (HEADER + "1,a,,100\n", 'no endpoint ""'),
        (HEADER + "1,a,a,100\n", "to itself"),
    ],
)
def test_a_table_that_cannot_be_sent_is_refused(skein, table, words):
    (skein.folder / "list.csv").write_text(table)
    refusal = skein("run", skein.write(world()), "--offline", "--packets", "list.csv", expect=BAD_INPUT)
    assert words in refusal.stderr


def test_a_real_time_run_takes_no_table(skein):
    (skein.folder / "list.csv").write_text(HEADER)
    assert "--offline" in skein("run", skein.write(world()), "--packets", "list.csv", expect=BAD_INPUT).stderr
