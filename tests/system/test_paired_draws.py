"""One seed draws alike for all that two scenarios have in common, whichever other endpoints they list."""

import pytest
from support.offline import MS, event, send, stream, world

NOISY = {
    "access_delay": "1 ms",
    "access_delay_max": "9 ms",
    "access_jitter": "3 ms",
    "up_rate": "10 Mbit/s",
    "up_rate_max": "30 Mbit/s",
    "up_loss": "10 %",
    "down_loss": "10 %",
    "down_loss_burst": "20 ms",
}
PLACE = {"lat": 47, "lon": 7}
HOME = {"name": "a", **PLACE, "handover": {"phase": ["0 ms", "300 ms"]}}
TRACED = {"name": "t", **PLACE, "trace": "rates.csv", "trace_offset": ["0 s", "5 s"]}
SERVER = {"name": "v", "gateway": "g"}
LINKS = [{"name": "lte", "ground": True}, {"name": "dish"}]
ARMS = {
    "a server first": [{"name": "idle", "gateway": "g"}, HOME, TRACED, SERVER],
    "a terminal last": [HOME, TRACED, SERVER, {"name": "idle", **PLACE}],
    "reversed": [SERVER, TRACED, HOME],
}


def town(endpoints):
    return world(
        endpoints=endpoints,
        time={"dilation": 20, "epoch": "20 ms"},
        terminal=NOISY,
        handover={"policy": "spread", "slot": "8 s", "outage": "5 ms", "outage_max": "40 ms"},
        terminals=[{"name": "homes", "count": 5, **PLACE}],
        traffic=[
            {"from": "homes", "to": "gateway", "rate": "1 Mbit/s"},
            {"from": "gateway", "to": "homes", "model": "web", "think": "100 ms"},
        ],
        events=[event(0, 1600 * MS, node="v", loss="10 %")],
    )


@pytest.mark.parametrize("arm", ARMS)
def test_no_fate_depends_on_the_list_of_endpoints(skein, arm):
    (skein.folder / "rates.csv").write_text(
        "time_s,up_mbps,down_mbps\n" + "".join(f"{at / 10},{1 + at},{1 + at}\n" for at in range(80))
    )
    packets = [each for ends in ("av", "va", "tv") for each in stream(*ends, 7 * MS, 1500 * MS)]

    def outcome(endpoints):
        result = send(skein, town(endpoints), packets)
        fates = sorted((row["from"], row["sent_ns"], row["fate"], row["due_ns"]) for row in result.packets)
        return fates, result.summary["synthetic"], result.summary["users"]

    assert outcome(ARMS[arm]) == outcome([HOME, TRACED, SERVER])


def test_a_dish_keeps_its_draws_when_its_endpoint_gains_a_link(skein):
    def outages(home, name):
        rows = skein.run(town([home, SERVER]), "--offline").table("handovers")
        return [row | {"endpoint": ""} for row in rows if row["endpoint"] == name]

    assert outages(HOME | {"links": LINKS}, "a.dish") == outages(HOME, "a") != []


def test_outages_do_not_depend_on_the_length_of_an_epoch(skein):
    def outages(epoch):
        settings = town([{"name": "a", **PLACE}, SERVER]) | {"time": {"dilation": 20, "epoch": epoch}}
        return [row["outage_ns"] for row in skein.run(settings, "--offline").table("handovers")]

    assert outages("10 ms") == outages("20 ms") != []


def crowd(**link):
    """`a` and `b` send to `c`, whose link has these keys."""
    terminal = {"up_rate": "1 Gbit/s", "down_rate": "1 Gbit/s"}
    return world(
        endpoints=[{"name": name, **PLACE, **(link if name == "c" else {})} for name in "abc"] + [SERVER],
        terminal=terminal,
    )


@pytest.mark.parametrize(
    "cause, ends",
    [("loss", ("ac", "bc")), ("loss", ("ca", "cv")), ("trace", ("ac", "bc")), ("cell", ("ac", "bc"))],
)
def test_packets_of_one_instant_do_not_share_a_draw(skein, cause, ends):
    (skein.folder / "lossy.csv").write_text("time_s,loss\n0,0.3\n2,0.3\n")
    settings = crowd(**({"trace": "lossy.csv"} if cause == "trace" else {"loss": "30 %"}))
    if cause == "cell":
        settings["cells"] = [
            {"name": "cell", "members": ["c"], "down_rate": "1 Gbit/s", "up_rate": "1 Gbit/s"}
        ]
    packets = [(at, *pair, 100) for at in range(0, 1000 * MS, 10 * MS) for _ in range(10) for pair in ends]
    result = send(skein, settings, packets)
    for pair in ends:
        lost = [
            row["fate"] != "delivered" for row in result.packets if (row["from"], row["to"]) == tuple(pair)
        ]
        assert sum(lost) == pytest.approx(300, abs=60)
        assert sum(one and other for one, other in zip(lost, lost[1:])) == pytest.approx(90, abs=40)
    assert skein("replay", "last", "--json").json()["identical"]


def test_a_packets_path_does_not_depend_on_other_endpoints_packets(skein):
    (skein.folder / "hops.csv").write_text(
        "time_s,node,destination,next,share\n0,r/0/1,r/0/3,r/0/2,3\n0,r/0/1,r/0/3,drop,1\n"
    )
    settings = world(
        shells=[{"name": "r", "altitude": "1000 km", "inclination": 0, "planes": 1, "per_plane": 24}],
        endpoints=[{"name": name, "lat": 0, "lon": lon} for name, lon in zip("abcd", (0, 45, 120, 150))],
        routing={"next_hops": "hops.csv", "split": "packet"},
    )

    def fates(others):
        rows = send(skein, settings, [*others, *stream("a", "b", 10 * MS, 1000 * MS, start=MS)]).packets
        return [row["fate"] for row in rows if row["from"] == "a"]

    alone = fates([])
    assert len(set(alone)) == 2 and alone == fates([(0, "c", "d")])
