"""A result says by which rule a queue dropped a packet, and `explain` blames its size only if it was full."""

import pytest
from support.offline import MS, satellites_of, send, world
from test_link_settings import run_offline

CELL = {"members": "a", "neighbours": 0, "up_rate": "1 Gbit/s", "down_rate": "1 Gbit/s"}
IN_OR_OUT_OF_A_CELL = pytest.mark.parametrize("cells", [{}, {"cells": [CELL]}], ids=["alone", "in a cell"])
SLOW = {"up_rate": "10 Mbit/s", "down_rate": "10 Mbit/s"}


def flood(ends):
    """24 Mbit/s for 500 ms."""
    return [(sent, *ends, 1500) for sent in range(0, 500 * MS, MS // 2)]


def assert_dropped_by(skein, result, rule, words):
    dropped = [row for row in result.packets if row["fate"] == "queue_full"]
    said = skein("explain", result.folder, dropped[0]["id"]).stdout
    assert ("no room" in said) == (rule == "no_room")
    assert words in said
    assert words in skein("explain", result.folder, "--from", dropped[0]["from"]).stdout
    assert words in (result.folder / "report.html").read_text()
    assert {row["drop_rule"] for row in dropped} == {rule}
    assert not any(row["drop_rule"] for row in result.packets if row["fate"] != "queue_full")


@IN_OR_OUT_OF_A_CELL
@pytest.mark.parametrize("ends", ["av", "va"])
def test_a_drop_by_codel_is_not_put_down_to_a_full_queue(skein, ends, cells):
    settings = world({**SLOW, "queue": "5000 packets", "discipline": "fq_codel"}, **cells)
    assert_dropped_by(skein, send(skein, settings, flood(ends), hosts=2), "codel", "CoDel")


@IN_OR_OUT_OF_A_CELL
@pytest.mark.parametrize("discipline", ["tail_drop", "head_drop", "fq_codel"])
def test_a_full_queue_had_no_room(skein, discipline, cells):
    settings = world({**SLOW, "queue": "2 packets", "discipline": discipline}, **cells)
    assert_dropped_by(skein, send(skein, settings, flood("av")), "no_room", "had no room")


# The burst fits the queue. Then the link fades, and needs over 80 s to send it.
BURST = [(number, "a", "v", 1000) for number in range(12)]
LONG_QUEUE = {"rate": "100 kbit/s", "queue": "20 s"}
FADE = {"at": "40 ms", "rate": "1 kbit/s"}


@IN_OR_OUT_OF_A_CELL
@pytest.mark.parametrize("discipline", ["tail_drop", "head_drop"])
def test_nor_is_a_wait_of_over_a_minute(skein, discipline, cells):
    own = {"up_rate": LONG_QUEUE["rate"], "queue": LONG_QUEUE["queue"], "discipline": discipline}
    settings = world(own, events=[{**FADE, "node": "a"}], **cells)
    assert_dropped_by(skein, send(skein, settings, BURST), "wait_limit", "over 60 s")


@pytest.mark.parametrize("bucket", ["satellite", "gateway_downlink"])
def test_nor_is_one_between_routers(skein, bucket):
    settings = world(**{bucket.removesuffix("_downlink"): LONG_QUEUE})
    node = satellites_of(run_offline(skein, settings))[0] if bucket == "satellite" else "g"
    settings["events"] = [{**FADE, "node": node}]
    result = send(skein, settings, BURST)
    assert {row["bucket"] for row in result.packets if row["fate"] == "queue_full"} == {bucket}
    assert_dropped_by(skein, result, "wait_limit", "over 60 s")
