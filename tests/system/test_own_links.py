"""Tables of links between satellites, isl.setup, and loss and delay on routers' links."""

import re

import pytest
from support.offline import MS, event, send, stream, world
from support.program import FINISHED
from support.scenario import scenario
from support.waiting import wait_until

LOW = {"name": "s", "altitude": "1000 km", "inclination": 0, "planes": 1, "per_plane": 12}
HIGH = {"name": "t", "altitude": "8000 km", "inclination": 0, "planes": 1, "per_plane": 4, "raan": 45}


def rings(skein, table, isl=None, **settings):
    """`a` is under s/0/0 and `b` under s/0/3. t/0/0 is halfway between, and out of their reach."""
    path = skein.folder / "own.csv"
    path.write_text(table)
    return scenario(
        **{
            "time": {"dilation": 0, "epoch": "100 ms"},
            "shells": [LOW, HIGH],
            "isl": {"links": str(path), "grid": False, **(isl or {})},
            "terminal": {"min_elevation": 60},
            "endpoints": [{"name": "a", "lat": 0, "lon": 0}, {"name": "b", "lat": 0, "lon": 90}],
            "record": {"hops": True},
            **settings,
        }
    )


def test_packets_follow_a_contact_plan_between_shells(skein):
    table = "a,b,at,until,rate,loss\n0,t/0/0,,,,\nt/0/0,3,500 ms,1.5 s,1 Mbit/s,\nt/0/0,3,1.5 s,2.5 s,,50 %\n"
    settings, packets = rings(skein, table, {"setup": "500 ms"}), stream("a", "b", 20 * MS, 3000 * MS)
    result = send(skein, settings, packets, hosts=3)

    def sent_in(start_ms, end_ms):
        return [row for row in result.packets if start_ms * MS <= row["sent_ns"] < end_ms * MS]

    assert {row["detail"] for row in sent_in(0, 990) + sent_in(2500, 3000)} == {"no_route"}
    assert {(row["fate"], row["hops"], row["wait_ns"] // MS) for row in sent_in(1000, 1440)} == {
        ("delivered", 4, 10)
    }
    lost = [row for row in sent_in(1500, 2440) if row["fate"] != "delivered"]
    assert 12 < len(lost) < 35 and {(row["detail"], row["node"]) for row in lost} == {("loss", "t/0/0")}
    alone = send(skein, settings, packets)
    assert [row["due_ns"] for row in alone.packets] == [row["due_ns"] for row in result.packets]


def test_a_bare_list_of_the_grids_pairs_gives_the_grids_paths(skein):
    pairs = set()
    for plane in range(24):
        for place in range(24):
            for other in (plane * 24 + (place + 1) % 24, (plane + 1) % 24 * 24 + place):
                pairs.add(tuple(sorted((plane * 24 + place, other))))
    path = skein.folder / "isls.txt"
    path.write_text("".join(f"{a} {b}\n" for a, b in sorted(pairs)))

    def delays(isl):
        shell = {"altitude": "1000 km", "inclination": 60, "planes": 24, "per_plane": 24, "isl": isl}
        settings = scenario(shells=[shell], time={"dilation": 150})
        rows = skein("path", skein.write(settings), "london", "new-york").stdout.splitlines()[1:]
        return [int(row.split(",")[1]) for row in rows]

    assert delays(str(path)) == pytest.approx(delays("grid"), abs=20_000)


@pytest.mark.parametrize("subject", [{"node": "g"}, {"node": "v"}, {"link": ["v", "g"]}])
@pytest.mark.parametrize("way", ["av", "va"])
def test_an_event_puts_loss_and_delay_on_a_link_on_the_ground(skein, subject, way):
    events = [event(400 * MS, 1200 * MS, loss="25 %", delay="7 ms", **subject)]
    rows = send(skein, world(events=events), stream(*way, 2 * MS, 1600 * MS), hosts=2).packets
    usual = rows[0]["propagation_ns"]
    assert {(row["fate"], row["propagation_ns"]) for row in rows[:190] + rows[610:]} == {("delivered", usual)}
    during = rows[200:590]
    assert {row["propagation_ns"] for row in during if row["fate"] == "delivered"} == {usual + 7 * MS}
    assert 70 < sum(row["detail"] == "loss" for row in during) < 125


def test_explain_blames_no_terminal_for_loss_between_satellites(skein):
    settings = rings(skein, "a,b,loss\n0,12,100 %\n3,12,\n")
    result = send(skein, settings, stream("a", "b", 100 * MS, 100 * MS))
    told = skein("explain", result.folder, result.packets[0]["id"]).stdout
    assert "Dropped at s/0/0" in told and "1 hop (no_link, loss): a link's random `loss` took it" in told


def test_a_bad_row_is_refused_with_its_line(skein):
    settings = rings(skein, "a,b\n0,1\ns/0/1,s/0/12\n")
    for command in ("check", "run"):
        assert (
            "own.csv:3: no endpoint, gateway or satellite"
            in skein(command, skein.write(settings), expect=2).stderr
        )


def test_ping_feels_a_listed_link_and_a_live_delay_on_it_and_the_replay_agrees(skein):
    log = skein.folder / "ping.log"
    apps = [{"on": "a", "command": f"ping -i 0.05 b > {log}"}]
    settings = rings(skein, "0 12\n3 12\n", duration="600 s", apps=apps)
    run = skein.start_run(settings, "--hosts", 3, "--sync", "exact")

    def times():
        assert run.status is None, str(run)
        return [float(ms) for ms in re.findall(r"time=([\d.]+) ms", log.read_text())] if log.exists() else []

    wait_until(lambda: len(times()) > 3, "the first answers", timeout=120)
    skein("event", 'link=["t/0/0", "s/0/3"]', "delay=500ms")
    before = len(times())
    wait_until(lambda: len(times()) > before + 40 and min(times()[-20:]) > 1100, "the delay", timeout=120)
    skein("stop")
    result = run.result(FINISHED)
    delays = {row["propagation_ns"] // MS for row in result.packets if row["fate"] == "delivered"}
    assert delays == {min(delays), min(delays) + 500}
    assert skein("replay", run.out, "--json", expect=FINISHED).json()["identical"]
