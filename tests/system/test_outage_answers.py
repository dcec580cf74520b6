"""What a result says of outages, of their notices, and of links that have no satellite."""

import pytest
from support.scenario import endpoint, scenario
from test_impairments import with_server
from test_link_settings import PACKET_BITS, run_offline, traffic


def test_offline_notices_come_on_time_and_are_the_same_in_every_run(skein):
    change = {"known": "10.3 s", "for": "2 s", "node": "london", "down": True}
    settings = scenario(
        duration="60 s", time={"dilation": 30}, endpoints=[endpoint("london")], changes=[change]
    )
    notices = run_offline(skein, settings).table("notices")
    assert run_offline(skein, settings, "--hosts", 2).table("notices") == notices

    planned = [row for row in notices if row["kind"] == "planned"]
    assert len(planned) > 10
    for row in planned:
        on_time = max(row["at_ns"] - 1e9, 0)
        assert row["sent_ns"] == row["due_ns"]
        assert row["sent_ns"] == on_time or on_time < row["sent_ns"] == 10.3e9
    assert [row["sent_ns"] for row in planned if row["at_ns"] == 10.3e9 and not row["to"]] == [10.3e9]


def test_links_have_rates_only_with_a_satellite(skein):
    settings = with_server("1 s") | {"events": [{"at": "0.5 s", "node": "london", "down": True}]}
    links = run_offline(skein, settings).table("links")
    assert {row["endpoint"] for row in links} == {"london", "server"}
    for row in links:
        has_link = row["endpoint"] == "london" and row["time_ns"] < 0.5e9
        assert bool(row["up_bps"]) == bool(row["down_bps"]) == has_link


@pytest.mark.parametrize("up", [True, False], ids=["up", "down"])
def test_a_queued_packet_that_an_outage_loses_still_takes_its_turn(skein, up):
    settings = {
        "duration": "40 s",
        "time": {"dilation": 15},
        "handover": {"outage": "200 ms", "outage_every_slot": True, "during_outage": "50 %"},
        "terminal": {"up_rate": "10 Mbit/s", "down_rate": "10 Mbit/s", "queue": "300 ms"},
        "traffic": traffic("20 Mbit/s", up),
    }
    sending_s = run_offline(skein, settings).summary["synthetic"]["delivered"] * PACKET_BITS / 10e6
    # Each second loses its outage, and half of the queue's turns.
    assert sending_s == pytest.approx(40 * (1 - 0.2 - 0.3 / 2), rel=0.03)
