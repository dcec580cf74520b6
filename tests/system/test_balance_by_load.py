"""routing.balance: skein's own controller."""

import csv

import pytest
from support.offline import MS, send, stream
from support.program import BAD_INPUT, PROGRAM, REPOSITORY, VALID
from support.ring import LONG, SHORT, loads_of, ring


def delivered(result):
    return result.summary["synthetic"]["delivered"] / result.summary["synthetic"]["offered"]


def test_the_ring_carries_160_mbit_and_no_flow_changes_its_way(skein):
    probes = [
        packet
        for port in range(50)
        for packet in stream("a", "v", 500 * MS, 20_000 * MS, 1250 * MS, src_port=port, bytes=64)
    ]
    result = send(skein, ring(160, duration="20 s", routing={"balance": True}), probes, hosts=3)
    assert delivered(result) > 0.97
    assert sum(row["drops"] for row in result.table("loads") if row["time_ns"] > 1e9) == 0
    ways = {(row["src_port"], row["hops"]) for row in result.packets}
    assert len(ways) == 50 and {hops for _port, hops in ways} == {6, 20}
    assert skein("replay", result.folder, "--json").json()["identical"]


def test_it_follows_a_sky_that_turns_with_one_answer(skein):
    settings = ring(160, duration="20 s", routing={"balance": True}, time={"dilation": 30, "epoch": "100 ms"})
    one, many = (skein.run(settings, "--offline", "--hosts", hosts, expect=VALID) for hosts in (1, 2))
    assert one.summary["synthetic"] == many.summary["synthetic"]
    assert delivered(one) > 0.97 and one.summary["synthetic"]["no_link"] == 0
    assert loads_of(one, ("s/0/18", "s/0/17"))[-1]["packets"] > 0


def test_it_goes_back_to_shortest_paths(skein):
    settings = ring(30, duration="7 s", routing={"balance": True})
    settings["traffic"].append(
        {"from": "town", "to": "gateway", "rate": "130 Mbit/s", "start": "1 s", "stop": "3 s"}
    )
    result = skein.run(settings, "--offline", expect=VALID)
    assert [row["packets"] > 0 for row in loads_of(result, LONG)] == [False] * 4 + [True] * 7 + [False] * 3
    assert 16 * loads_of(result, SHORT)[-1]["bytes"] == pytest.approx(30e6, rel=0.1)


def test_there_is_one_controller(skein):
    path = skein.write(ring(routing={"balance": True, "controller": "true"}))
    assert "leave out controller" in skein("check", path, expect=BAD_INPUT).stderr


def test_the_hot_spot_study_comes_near_its_linear_program(skein):
    study = [REPOSITORY / "examples/hot-spot/study.py", "--skein", PROGRAM, "--out", "study", "--mbps", 2000]
    skein.spawn(study, "study").wait(0)
    (row,) = csv.DictReader((skein.folder / "study/delivered.csv").read_text().splitlines())
    optimum, balanced, shortest = (float(row[name]) for name in ("optimum", "balanced", "shortest paths"))
    assert 1.5 * shortest < 0.95 * optimum < balanced < 1.01 * optimum
    assert (skein.folder / "study/figure.png").stat().st_size > 0


@pytest.mark.parametrize("what", [{"rate": "30 Mbit/s"}, {"down": True}])
def test_a_live_event_has_the_answer_of_a_planned_one(skein, what):
    def counts(**events):
        settings = ring(120, duration="5 s", routing={"balance": True}, **events)
        return skein.run(settings, "--offline").summary["synthetic"]

    event = {"at": "2300 ms", "until": "3200 ms", "link": list(SHORT), **what}
    assert counts(changes=[{"known": "2100 ms", **event}]) == counts(events=[event])
