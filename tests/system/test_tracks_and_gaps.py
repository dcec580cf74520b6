"""Endpoints far from where their tracks began, and runs that begin inside a gap of a trace."""

import pytest
from support.offline import MS, send, stream
from support.scenario import endpoint, scenario
from test_impairments import with_server

# From beyond the reach of a 53 degree shell to well inside it, in the first second.
FLIGHT = "time_s,lat,lon\n0,78,15\n1,78,15\n7000,50,8\n"


def flight_among(skein, others, **settings):
    (skein.folder / "flight.csv").write_text(FLIGHT)
    ends = [
        {"name": "plane", "track": "flight.csv", "track_end": "hold"},
        {"name": "server", "gateway": "gw"},
        *others,
    ]
    gateways = [{"name": "gw", "lat": 50, "lon": 9}]
    time = {"dilation": 1000, "epoch": "10 ms"}
    return scenario(
        duration="9 s", time=time, handover={"slot": "20 s"}, gateways=gateways, endpoints=ends, **settings
    )


def test_a_moving_endpoints_link_does_not_depend_on_where_others_stand(skein):
    def path(others):
        return skein("path", skein.write(flight_among(skein, others)), "plane", "server").stdout.splitlines()

    alone = path([])
    assert "gw" in alone[-1]
    polar = [{"name": f"p{at}", "lat": 79, "lon": 10 + at} for at in range(8)]
    for others in polar, [endpoint(name) for name in ("london", "madrid", "rome", "tokyo", "sydney")]:
        assert path(others) == alone


def test_a_sampled_path_has_a_moving_endpoint_where_it_then_was(skein):
    packets = stream("plane", "server", every=100 * MS, until=9000 * MS)
    rows = send(skein, flight_among(skein, []), packets).table("paths")
    places = [row for row in rows if row["node"] == "plane" and row["time_ns"] >= 7e9]
    assert places and {(round(float(row["lat"])), round(float(row["lon"]))) for row in places} == {(50, 8)}


@pytest.mark.parametrize("offset", ["4.9 s", "6 s", "49 s"])
def test_a_run_that_begins_in_a_traces_last_gap_loses_its_packets(skein, offset):
    (skein.folder / "link.csv").write_text("time_s,up_mbps\n0,10\n5,0\n50,0\n")
    settings = with_server("2 s", trace="link.csv", trace_offset=offset)
    rows = send(
        skein, settings, stream("london", "server", every=50 * MS, start=100 * MS, until=2000 * MS)
    ).packets
    assert {(row["fate"], row["detail"]) for row in rows} == {("no_link", "loss")}
