"""An event's delay between routers adds to a trace's."""

import csv

import pytest
from support.offline import MS, event, send, stream, world


@pytest.mark.parametrize("ends", ["av", "va"])
@pytest.mark.parametrize("where", ["gateway", "satellites"])
def test_a_routers_delay_adds_to_a_traced_one_and_reorders_nothing(skein, where, ends):
    (skein.folder / "trace.csv").write_text("time_s,delay_ms\n0,100\n")
    settings = world({"trace": "trace.csv", "lon": -40})

    def path():
        return list(csv.DictReader(skein("path", skein.write(settings), *ends).stdout.splitlines()))[15]

    satellites = [node for node in path()["path"].split(">") if "/" in node]
    subject = {"node": "g"} if where == "gateway" else {"link": satellites[:2]}
    settings["events"] = [event(200 * MS, 400 * MS, delay="20 ms", **subject)]
    one, three = (send(skein, settings, stream(*ends, MS, 600 * MS, bytes=100), hosts) for hosts in (1, 3))
    due = [row["due_ns"] for row in one.packets]
    assert due == sorted(due) == [row["due_ns"] for row in three.packets]
    assert [due[sent] // MS - sent for sent in (100, 300, 500)] == [100, 120, 100]
    assert int(path()["delay_ns"]) == 120 * MS


@pytest.mark.parametrize("ends", ["av", "va"])
@pytest.mark.parametrize("rows", ["0,\n0.4,100\n", "0.4,100\n"])
def test_a_link_has_its_own_delay_until_a_trace_gives_one(skein, rows, ends):
    (skein.folder / "trace.csv").write_text("time_s,delay_ms\n" + rows)
    own = {"access_delay": "20 ms", "access_delay_max": "30 ms", "up_jitter": "4 ms", "down_jitter": "3 ms"}
    plain, traced = (
        send(skein, world(keys, terminal=own), stream(*ends, 5 * MS, 600 * MS, bytes=100))
        for keys in ({}, {"trace": "trace.csv"})
    )
    due = [row["due_ns"] for row in traced.packets]
    assert due[:70] == [row["due_ns"] for row in plain.packets[:70]]
    assert traced.table("links")[0] == plain.table("links")[0]
    assert due == sorted(due) and due[100] // MS == 600
    assert not any("slower than a trace" in warning for warning in traced.summary["warnings"])


def test_a_ground_link_has_its_own_delay_until_a_trace_gives_one(skein):
    (skein.folder / "trace.csv").write_text("time_s,delay_ms\n0.4,100\n")
    plain, traced = (
        send(skein, world({"links": [{"name": "lte", "ground": True, **keys}]}), [(MS, "a", "v")]).packets[0]
        for keys in ({}, {"trace": "trace.csv"})
    )
    assert traced["due_ns"] == plain["due_ns"]
