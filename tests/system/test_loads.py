"""loads.csv: every link's load, queue and drops in each period."""

import pytest
from support.offline import MS, send, stream
from support.program import BAD_INPUT, VALID
from support.ring import LONG, SHORT, loads_of, ring
from support.scenario import background_load, scenario
from support.view import ANY_PORT, View
from support.waiting import wait_until


def test_a_full_link_shows_its_rate_queue_and_drops(skein):
    result = skein.run(ring(160, duration="2500 ms"), "--offline", expect=VALID)
    rows = loads_of(result, SHORT)
    assert [(row["time_ns"], row["span_ns"]) for row in rows] == [(0, 1e9), (1e9, 1e9), (2e9, 5e8)]
    assert len(result.table("loads")) == 3 * (20 + 2 * 21)
    assert rows[1]["rate_bps"] == 100e6 == pytest.approx(8 * rows[1]["bytes"], rel=0.005)
    assert 8 * rows[1]["dropped_bytes"] == pytest.approx(60e6, rel=0.1)
    assert rows[1]["queue_ns"] == pytest.approx(20 * MS, rel=0.1)
    assert {row["packets"] + row["drops"] + row["queue_ns"] for row in loads_of(result, LONG)} == {0}


def test_real_packets_count_and_a_replay_can_add_the_table(skein):
    result = send(skein, ring(record={}), stream("a", "v", every=10 * MS, until=900 * MS))
    assert not (result.folder / "loads.csv").exists()
    skein("replay", result.folder, "--set", "record.loads=true", "--out", "again")
    rows = loads_of(type(result)(skein.folder / "again"), SHORT)
    assert [(row["packets"], row["bytes"]) for row in rows] == [(90, 90 * 1250), (0, 0), (0, 0)]


def test_the_table_is_the_same_on_any_hosts_and_workers(skein):
    settings = scenario(
        **background_load(),
        duration="1200 ms",
        time={"dilation": 50, "epoch": "100 ms"},
        isl={"rate": "300 kbit/s", "discipline": "codel"},
        satellite={"rate": "500 kbit/s"},
        routing={"period": "400 ms"},
        record={"loads": True},
    )
    one = skein.run(settings, "--offline", "--workers", 1, expect=VALID)
    many = skein.run(settings, "--offline", "--hosts", 3, "--workers", 2, expect=VALID)
    assert one.table("loads") == many.table("loads")
    assert {row["from"] == row["to"] for row in one.table("loads") if row["drops"]} == {True, False}


def test_a_period_is_whole_epochs(skein):
    path = skein.write(ring(routing={"period": "250 ms"}))
    assert "whole epochs of 100 ms" in skein("check", path, expect=BAD_INPUT).stderr


def test_the_globe_colours_links_by_load(skein, browser):
    settings = ring(42, duration="24 h", endpoints=[])
    run = skein.start_run(settings, "--offline", "--hosts", 2, "--view", *ANY_PORT)
    view = View(run)

    def loaded():
        links = (view.json("traffic.json") or {}).get("links", [])
        return {(a, b) for a, b, percent, drops in links if 35 < percent < 50 and not drops}

    wait_until(lambda: loaded() == {(0, 1), (1, 2), (2, 3)}, "the short way's loads")
    browser.open(view.url)
    has_yellow_green = """
        const globe = document.getElementById('globe');
        const {data} = globe.getContext('2d').getImageData(0, 0, globe.width, globe.height);
        return data.some((_, at) => at % 4 === 0 && data[at + 3] > 100 &&
                                    [0xb8, 0xd9, 0x5a].every((c, n) => Math.abs(data[at + n] - c) < 4));"""
    wait_until(lambda: "25–60%" in browser.text("#signs"), "the legend")
    wait_until(lambda: browser.driver.execute_script(has_yellow_green), "a coloured link")
    browser.assert_no_errors()
    skein("stop")
    run.wait(VALID)
