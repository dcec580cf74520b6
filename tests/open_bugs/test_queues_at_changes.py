"""What queues do, and what is recorded of them, around a `down` or a fade."""

from marks import open_bug
from test_link_settings import run_offline
from test_queues_at_link_changes import EPOCH, event, satellites_of, send, world
from test_random_cells import MS


@open_bug("down-frees-synthetic-room-early")
def test_a_down_frees_no_room_in_a_synthetic_terminals_queue_before_it_starts(skein):
    """The terminal stands where the endpoint does. It leaves its satellite at 1 s, with a full queue."""
    settings = world(
        duration="2 s",
        time={"dilation": 100, "epoch": f"{EPOCH} ns"},
        handover={"slot": "100 s"},
        terminals=[{"name": "u", "count": 1, "lat": 47, "lon": 7, "up_rate": "1 Mbit/s", "queue": "125 kB"}],
        traffic=[{"from": "u", "to": "gateway", "rate": "3 Mbit/s", "size": "1250 B", "stop": "1390 ms"}],
    )
    plain = run_offline(skein, settings)
    used = satellites_of(plain)
    assert used[49] != used[50]
    down = run_offline(skein, {**settings, "events": [event(1400 * MS, 2000 * MS, node=used[49], down=True)]})
    assert down.summary["synthetic"]["queue_full"] == plain.summary["synthetic"]["queue_full"]


@open_bug("satellite-queue-loss-dated-after-down")
def test_a_packet_in_a_satellites_own_queue_is_lost_as_that_goes_down(skein):
    settings = world(satellite={"rate": "1 Mbit/s", "queue": "2 s"})
    satellite = satellites_of(run_offline(skein, settings))[0]
    settings["events"] = [event(1000 * MS, 1100 * MS, node=satellite, down=True)]
    result = send(skein, settings, [(sent, "v", "a", 1200) for sent in range(0, 200 * MS, MS)])
    assert {row["due_ns"] for row in result.packets if row["fate"] == "no_link"} == {1000 * MS}


@open_bug("live-fade-leaves-old-backlog")
def test_a_change_gives_an_endpoints_link_the_backlogs_that_an_event_does(skein):
    settings = world({"up_rate": "1 Mbit/s", "queue": "100 packets"}, record={"buckets": True})
    fade = {"node": "a", "rate": "200 kbit/s"}

    def backlogs(**what):
        result = send(
            skein, {**settings, **what}, [(sent, "a", "v", 1200) for sent in range(0, 900 * MS, 3 * MS)]
        )
        return [row["backlog_ns"] // MS for row in result.table("buckets") if row["bucket"] == "uplink"]

    assert backlogs(changes=[{"known": "1 s", **fade}]) == backlogs(events=[{"at": "1 s", **fade}])
