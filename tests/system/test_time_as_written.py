"""Outages last as long as was written, and a default queue holds a packet, as the packets see it."""

import pytest
from promises.result import Result
from support.offline import MS, send, stream, world
from support.program import BAD_INPUT, FINISHED
from support.scenario import endpoint, scenario

GATEWAYS = [{"name": "g", "lat": 50, "lon": 0}]
SERVER = {"name": "server", "gateway": "g"}
CELLS = [{"members": "london", "neighbours": 0, "up_rate": "90 Mbit/s", "down_rate": "90 Mbit/s"}]


def with_server(**settings):
    return scenario(duration="1 s", gateways=GATEWAYS, endpoints=[endpoint("london"), SERVER], **settings)


@pytest.mark.parametrize(
    "node, what, cells",
    [
        ("london", {"down": True}, []),
        ("london", {"loss": "100 %"}, []),
        ("london", {"down": True}, CELLS),
        ("london", {"loss": "100 %"}, CELLS),
        ("server", {"down": True}, []),
    ],
)
def test_an_endpoints_outage_lasts_as_written_on_any_hosts(skein, node, what, cells):
    settings = with_server(
        cells=cells,
        events=[
            {"at": "100 ms", "until": "120 ms", "node": node, **what},
            {"at": "205 ms", "until": "395 ms", "node": node, **what},
        ],
        changes=[{"known": "700 ms", "for": "40 ms", "node": node, **what}],
    )
    other = "london" if node == "server" else "server"
    for hosts in (1, 3):
        result = send(skein, settings, stream(node, other, MS, 900 * MS, start=MS // 2, bytes=100), hosts)
        lost = [row["sent_ns"] // MS for row in result.packets if row["fate"] != "delivered"]
        assert lost == [*range(100, 120), *range(300, 490), *range(700, 740)]
    held = result.scenario["events"][1]
    assert (held["at"], held["until"]) == ("300 ms", "490 ms")


@pytest.mark.parametrize("epoch_ms, length_ms", [(20, 20), (100, 100), (100, 120)])
@pytest.mark.parametrize(
    "node, server, cells",
    [
        ("london", {"gateway": "g"}, []),
        ("london", {"pop": "p"}, CELLS),
        ("server", {"gateway": "g"}, []),
        ("server", {"pop": "p"}, []),
    ],
)
def test_packets_from_afar_are_lost_only_while_an_endpoint_is_down(
    skein, node, server, cells, epoch_ms, length_ms
):
    settings = world(
        duration="800 ms",
        time={"dilation": 0, "epoch": f"{epoch_ms} ms"},
        gateways=[{"name": "g", "lat": 40, "lon": -75}],
        pops=[{"name": "p", "lat": 40.5, "lon": -75}],
        endpoints=[endpoint("london"), {"name": "server", **server}],
        cells=cells,
        events=[{"at": "200 ms", "until": f"{200 + length_ms} ms", "node": node, "down": True}],
        changes=[{"known": "500 ms", "for": f"{length_ms} ms", "node": node, "down": True}],
    )
    other = "london" if node == "server" else "server"
    for hosts in (1, 3):
        result = send(skein, settings, stream(other, node, MS, 700 * MS, bytes=100), hosts)
        assert sum(row["fate"] != "delivered" for row in result.packets) == 2 * length_ms


def test_a_trace_that_switches_outages_off_says_so(skein):
    (skein.folder / "rates.csv").write_text("time_s,rate_mbps\n0,20\n")
    settings = world({"trace": "rates.csv"}, handover={"outage": "80 ms"})
    said = "switches off the outages at handovers of"
    assert said in skein("check", skein.write(settings)).stdout
    result = skein.run(settings, "--offline", "--hosts", 2)
    assert said in " ".join(result.summary["warnings"])
    assert result.scenario["endpoints"][0]["handover"] == {"outage": "0 ms"}


def test_notices_and_an_exported_trace_give_a_short_outage_its_length(skein):
    settings = with_server(
        events=[
            {"at": "300 ms", "until": "320 ms", "node": "london", "down": True},
            {"at": "600 ms", "until": "630 ms", "node": "london", "loss": "100 %"},
        ]
    )
    notices = skein.run(settings, "--offline").table("notices")
    assert [(row["at_ns"], row["due_ns"]) for row in notices if row["kind"] == "done"] == [
        (300 * MS, 320 * MS)
    ]
    chances = skein("path", skein.write(settings), "london", "server", "--format", "mahimahi").stdout.split()
    assert sorted(set(range(1, 1001)) - set(map(int, chances))) == [*range(301, 321), *range(601, 631)]


def test_an_epoch_is_chosen_to_fit_unless_it_is_set(skein):
    settings = with_server(time={}, events=[{"at": "200 ms", "until": "240 ms", "node": "g", "down": True}])
    file = skein.write(settings)
    assert skein("check", file, "--json").json()["epoch_ns"] == 20 * MS
    refusal = skein("check", file, "--set", "time.epoch=100ms", expect=BAD_INPUT).stderr
    assert "would last 100 ms" in refusal and 'time.epoch = "20 ms"' in refusal


def test_a_sweep_says_that_its_runs_have_different_epochs(skein):
    settings = with_server(time={}, events=[{"at": "200 ms", "until": "300 ms", "node": "g", "down": True}])
    sweep = ("sweep", skein.write(settings), "--offline", "--vary", "events.0.until=220ms,300ms", "--out")
    assert "epochs from 20 to 100 ms" in skein(*sweep, skein.folder / "mixed").stderr
    assert "epochs from" not in skein(*sweep, skein.folder / "alike", "--set", "time.epoch=20ms").stderr


@pytest.mark.parametrize(
    "slow",
    [
        {"terminal": {"up_rate": "64 kbit/s"}},
        {"gateway": {"rate": "64 kbit/s"}},
        {"satellite": {"rate": "64 kbit/s", "burst": "0 B"}},
        {"cells": [{**CELLS[0], "up_rate": "64 kbit/s", "sharing": "fifo"}]},
        {"changes": [{"known": "100 ms", "node": "london", "rate": "64 kbit/s"}]},
        {"changes": [{"known": "100 ms", "node": "g", "rate": "64 kbit/s"}]},
        {"endpoints": [endpoint("london", trace="slow.csv"), SERVER]},
        {"endpoints": [endpoint("london", up_rate="64 kbit/s", discipline="fq_codel"), SERVER]},
    ],
)
def test_a_packet_can_wait_behind_another_in_a_slow_links_default_queue(skein, slow):
    (skein.folder / "slow.csv").write_text("time_s,rate_kbps\n0,64\n")
    result = send(skein, {**with_server(), **slow}, [(400 * MS, "london", "server", 1500)] * 2)
    assert [row["fate"] for row in result.packets] == ["delivered"] * 2


def test_a_live_event_keeps_its_length_or_is_refused_and_replays(skein):
    ping = {"on": "london", "command": "ping -q -i 0.002 server"}
    run = skein.start_run({**with_server(apps=[ping]), "duration": "60 s"})
    skein.wait_for_run_time(run, 0.5)
    refusal = skein("event", "node=london", "rate=1Mbit/s", "for=20ms", expect=BAD_INPUT).stderr
    assert 'time.epoch = "20 ms"' in refusal
    at = skein("event", "node=london", "down=true", "for=60ms", "--json").json()["at_ns"]
    skein.wait_for_run_time(run, at / 1e9 + 0.3)
    skein("stop")
    result = run.result()
    again = skein.folder / "again"
    skein("replay", result.folder, "--hosts", 2, "--out", again, expect=FINISHED)
    for rows in (result.packets, Result(again).packets):
        sent = [row for row in rows if row["from"] == "london" and at <= row["sent_ns"] < at + 250 * MS]
        assert all((row["fate"] == "no_link") == (row["sent_ns"] < at + 60 * MS) for row in sent)
    assert result.scenario["changes"][0]["for"] == "60ms"
