"""One drive's logs, each begun at its own moment, stay in step on an endpoint's links."""

import pytest
from support.offline import world


def log(first_s):
    """Its rate in Mbit/s is the second of the minute."""
    return "time,rate_mbps\n" + "".join(f"2026-01-01T00:00:{at:02}Z,{at}\n" for at in range(first_s, 60))


def start_of(skein, logs, offset=None, moves=True):
    """The second at which each log starts, and each link's place on a track of 0.01 degrees a second."""
    (skein.folder / "track.csv").write_text(
        "time,lat,lon\n2026-01-01T00:00:00Z,47,7\n2026-01-01T00:01:00Z,47,7.6\n"
    )
    links = [{"name": "x"}, {"name": "y", "ground": True}, {"name": "untraced"}]
    for link, text in zip(links, logs):
        (skein.folder / f"{link['name']}.csv").write_text(text)
        link |= {"trace": f"{link['name']}.csv"} | ({"trace_offset": offset} if offset else {})
    track = {"track": "track.csv"} | ({"track_offset": offset} if offset else {})
    car = {"name": "car", "links": links} | (track if moves else {"lat": 47, "lon": 7})
    result = skein.run({**world(duration="200 ms", time={"dilation": 1}), "endpoints": [car]}, "--offline")
    rates = {row["endpoint"]: row["up_bps"] / 1e6 for row in result.table("links") if row["epoch"] == 0}
    places = [row["lon"] for row in result.table("places") if row["kind"] == "endpoint"]
    return [rates["car.x"], rates["car.y"]], {int((lon - 7) * 100 + 0.001) for lon in places}


@pytest.mark.parametrize("firsts", [(10, 20), (20, 10)])
def test_the_run_starts_where_all_have_begun(skein, firsts):
    logs = [log(first) for first in firsts]
    assert start_of(skein, logs) == ([20, 20], {20})
    assert start_of(skein, logs, "5 s") == ([25, 25], {25})


def test_logs_are_in_step_without_a_track_too(skein):
    assert start_of(skein, [log(10), log(20)], moves=False) == ([20, 20], {0})


def test_equal_ranges_get_one_draw(skein):
    (first, second), places = start_of(skein, [log(10), log(10)], ["1 s", "40 s"])
    assert first == second > 10 and places == {first}


def test_a_trace_without_dates_counts_from_its_own_start(skein):
    assert start_of(skein, [log(10), "time_s,rate_mbps\n0,3\n9,4\n"]) == ([10, 3], {10})
