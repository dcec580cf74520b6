"""A file of routes, links, obstructions or packets is read as its author meant, or is refused."""

import csv
import io
import struct
import zlib

import pytest
from support.offline import world
from support.program import BAD_INPUT

RING = {"name": "r", "altitude": "2000 km", "inclination": 0, "planes": 1, "per_plane": 20}
ABOARD = [{"name": "a", "satellite": "r/0/0"}, {"name": "b", "satellite": "r/0/1"}]
STORED = "format=7"


def look(skein, settings, *sets, **options):
    file = skein.write({"duration": "8 s", "shells": [RING], "endpoints": ABOARD} | settings)
    return skein("path", file, "a", "b", "--step", "1s", *(f"--set={one}" for one in sets), **options)


def linked(*arguments):
    """The seconds in which a reaches b."""
    rows = csv.DictReader(io.StringIO(look(*arguments).stdout))
    return [second for second, row in enumerate(rows) if row["path"].endswith(">b")]


def refusal(*arguments):
    said = look(*arguments, expect=BAD_INPUT).stderr
    assert said.rpartition(": ")[2].strip() in look(*arguments, STORED).stderr
    return said


@pytest.fixture
def state(skein):
    """Forwarding state for 100 s, which drops b's packets from 20 s to 40 s."""
    (skein.folder / "state").mkdir()
    for second in range(0, 100, 10):
        rows = {0: "0,1,1,0,0\n", 20: "0,1,-1,-1,-1\n", 40: "0,1,1,0,0\n"}.get(second, "")
        (skein.folder / f"state/fstate_{second * 10**9}.txt").write_text(rows)
    return {"routing": {"next_hops": "state"}}


def test_forwarding_state_follows_the_orbits(skein, state):
    assert linked(skein, state, "time.dilation=10") == [0, 1, 4, 5, 6, 7]
    assert linked(skein, state, "time.offset=35s") == [5, 6, 7]
    assert linked(skein, state, "time.offset=10s", "time.dilation=5") == [0, 1, 6, 7]
    assert linked(skein, state, "time.offset=39s", "time.dilation=0") == []
    assert "release 0.5.0" in look(skein, state, "time.offset=35s", STORED).stderr


def test_what_the_run_cuts_off_a_row_asks_for_no_shorter_epoch(skein, state):
    assert linked(skein, state, "time.offset=39.9997s", "time.epoch=100ms") == list(range(1, 8))
    assert len(linked(skein, state, "time.offset=12.0003s", "time.epoch=100ms")) == 8


@pytest.mark.parametrize("second", [0, 10, 40])
def test_forwarding_state_that_lacks_a_step_is_refused(skein, state, second):
    (skein.folder / f"state/fstate_{second * 10**9}.txt").unlink()
    assert f"fstate_{second * 10**9}.txt is missing" in refusal(skein, state)


def test_forwarding_state_must_cover_the_run(skein, state):
    assert len(linked(skein, state, "time.offset=92s")) == 8
    assert "cover 100 s" in refusal(skein, state, "time.offset=93s")
    assert "needs 160 s" in refusal(skein, state, "time.dilation=20")
    assert "starts before" in refusal(skein, state, "time.offset=-1s")


@pytest.mark.parametrize("start", ["2026-01-01T00:00:0", "176722560"])
def test_a_routing_tables_dates_are_moments_in_the_orbits(skein, start):
    (skein.folder / "hops.csv").write_text(
        f"time,node,destination,next\n{start}4,r/0/0,b,drop\n{start}6,r/0/0,b,\n"
    )
    settings = {"routing": {"next_hops": "hops.csv"}}
    assert linked(skein, settings) == [0, 1, 2, 3, 6, 7]
    assert linked(skein, settings, "time.offset=2s", "time.dilation=2") == [0, 2, 3, 4, 5, 6, 7]
    for day in ["2025-12-31", "2026-01-02"]:
        assert "outside the run" in refusal(skein, settings, f"time.start={day}T00:00:00Z")


def test_a_column_of_times_names_no_satellite(skein):
    settings = {"shells": [RING | {"isl": "plan.csv"}]}
    for ends in ["source,destination", "from,to"]:
        (skein.folder / "plan.csv").write_text(f"{ends},from (s),to [ms]\n0,1,2,5000\n")
        assert linked(skein, settings) == [2, 3, 4]
    (skein.folder / "plan.csv").write_text("source,sink,from (s),to (s)\n0,1,1,2\n")
    assert '"to (s)" is a time' in refusal(skein, settings)


def test_numbers_count_objects_that_share_a_catalogue_number(skein):
    rows = [
        "OBJECT_NAME,NORAD_CAT_ID,EPOCH,MEAN_MOTION,ECCENTRICITY,INCLINATION,RA_OF_ASC_NODE,"
        "ARG_OF_PERICENTER,MEAN_ANOMALY,BSTAR"
    ]
    for tilt in (53, 80):
        rows += [f"T{tilt},{n + 1},2026-01-01T00:00:00,13,0.0001,{tilt},0,0,{30 * n},0" for n in range(12)]
    (skein.folder / "sky.csv").write_text("\n".join(rows) + "\n")
    (skein.folder / "isls.txt").write_text("12 13\n")

    def between(a, b, **more):
        shell = {"name": "s", "elements": "sky.csv", "isl": "isls.txt", **more}
        return {
            "shells": [shell],
            "endpoints": [{"name": "a", "satellite": a}, {"name": "b", "satellite": b}],
        }

    assert len(linked(skein, between("s/1-2", "s/2-2"))) == 8
    assert linked(skein, between("s/1", "s/2")) == []
    filtered = between("s/1", "s/2", filter={"name": "T53"})
    assert "filtered" in look(skein, filtered, expect=BAD_INPUT).stderr


def sky_behind(skein, row, bits=8, **options):
    """The map is an RGB picture of nine such rows."""
    samples = b"".join(bytes([level]) * (bits // 8) for pixel in row for level in pixel)
    chunks = {
        b"IHDR": struct.pack(">II5B", 9, 9, bits, 2, 0, 0, 0),
        b"IDAT": zlib.compress((b"\0" + samples) * 9),
        b"IEND": b"",
    }
    with open(skein.folder / "map.png", "wb") as file:
        file.write(b"\x89PNG\r\n\x1a\n")
        for kind, body in chunks.items():
            file.write(struct.pack(f">I4s{len(body)}sI", len(body), kind, body, zlib.crc32(kind + body)))
    dish = {"name": "a", "city": "Berlin", "obstructions": "map.png"}
    return skein("sky", skein.write({"presets": ["starlink-gen1"], "endpoints": [dish]}), "a", **options)


def test_a_maps_meaning_does_not_depend_on_how_it_is_saved(skein):
    pink = sky_behind(skein, [(255, 90, 90)] * 9).stdout
    assert "obstructed" in pink and sky_behind(skein, [(255, 90, 90)] * 9, bits=16).stdout == pink
    grey = [(level,) * 3 for level in (0, 0, 0, 0, 90, 255, 255, 255, 0)]
    assert "both an obstruction and no data" in sky_behind(skein, grey, expect=BAD_INPUT).stderr


def test_a_table_of_packets_takes_whole_numbers_in_any_form(skein):
    def sent(row, **options):
        (skein.folder / "list.csv").write_text(f"sent_ns;from;to;bytes\n{row}\n")
        return skein.run(world(), "--offline", "--packets", "list.csv", **options).packets

    assert sent("1000000;a;v;1500") == sent("1000000.0;a;v;1500.0") == sent("1e+06;a;v;1,5E+03")
    (skein.folder / "list.csv").write_text("sent_ns;from;to;bytes\n250.000;a;v;100\n")
    refused = skein("check", skein.write(world()), "--offline", "--packets", "list.csv", expect=BAD_INPUT)
    assert "could be 250000" in refused.stderr
