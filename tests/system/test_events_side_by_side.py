"""An event changes what it names, for as long as it lasts, whatever else holds then."""

import pytest
from support.offline import EPOCH, MS, event, satellites_of, send, world
from test_link_settings import run_offline, traffic


def in_view(skein, settings, at):
    sky = skein("sky", skein.write(settings), "a", "--at", at, "--json").json()
    return [one["satellite"] for one in sky["satellites"]]


@pytest.mark.parametrize("inner", ["handover", "endpoint down", "satellite down"])
@pytest.mark.parametrize("policy", ["highest", "sticky"])
def test_a_handover_holds_again_after_what_interrupted_it(skein, inner, policy):
    settings = world(handover={"policy": policy})
    highest, held, other, *_ = in_view(skein, settings, "0 s")
    what, meanwhile = {
        "handover": ({"node": "a", "handover_to": other}, other),
        "endpoint down": ({"node": "a", "down": True}, None),
        "satellite down": ({"node": held, "down": True}, highest),
    }[inner]
    settings["events"] = [
        event(10 * EPOCH, 70 * EPOCH, node="a", handover_to=held),
        event(30 * EPOCH, 40 * EPOCH, **what),
    ]
    after = highest if policy == "highest" else held
    expected = [highest] * 10 + [held] * 20 + [meanwhile] * 10 + [held] * 30 + [after] * 10
    assert satellites_of(run_offline(skein, settings)) == expected


def test_satellites_that_nobody_uses_change_no_random_choice(skein):
    settings = world(
        duration="1 s",
        time={"dilation": 60, "epoch": f"{EPOCH} ns"},
        shells=[{"name": "s", "altitude": "1200 km", "inclination": 60, "planes": 48, "per_plane": 48}],
        handover={"policy": "spread", "slot": "12 s"},
    )
    used = satellites_of(run_offline(skein, settings))
    unused = [name for name in in_view(skein, settings, "500 ms") if name not in used]
    assert len(set(used)) > 2 and len(unused) > 5
    settings["events"] = [{"at": "40 ms", "node": name, "down": True} for name in unused]
    assert satellites_of(run_offline(skein, settings)) == used


@pytest.mark.parametrize("node", ["a", "b"])
@pytest.mark.parametrize("in_cell", [False, True])
def test_an_events_delay_at_either_end_adds_to_a_traces(skein, node, in_cell):
    (skein.folder / "link.csv").write_text("time_s,delay_ms\n0,80\n10,80\n")
    settings = world({"trace": "link.csv"}, events=[event(500 * MS, 1000 * MS, node=node, delay="30 ms")])
    settings["endpoints"][1] = {"name": "b", "lat": 48, "lon": 8, "access_delay_max": "9 ms"}
    if in_cell:
        settings["cells"] = [
            {"members": "b", "neighbours": 0, "up_rate": "1 Gbit/s", "down_rate": "1 Gbit/s"}
        ]
    packets = [(sent * MS, *ends, 100) for sent in range(0, 1400, 5) for ends in ("ab", "ba")]
    result = send(skein, settings, packets, hosts=2)
    for sender in "ab":
        rows = sorted((row["sent_ns"], row["due_ns"]) for row in result.packets if row["from"] == sender)
        delays = {sent // MS: (due - sent) / MS for sent, due in rows}
        assert [delays[200], delays[700], delays[1300]] == pytest.approx([80, 110, 80], abs=0.1)
        assert sorted(rows, key=lambda row: row[1]) == rows
    file = skein.write(settings)
    path = skein("path", file, "b", "a", "--step", "700 ms", "--format", "rate").stdout.splitlines()
    assert [row.split(",")[1] for row in path[1:]] == ["80000000", "110000000", "80000000"]


def pulses(key, **target):
    """10 Mbit/s for 2 ms in each 100, and else a hundredth of that: 3,725 B in all."""
    times = ((start, start + 98) for start in range(2, 1600, 100))
    slow = [{"at": f"{at} ms", "until": f"{until} ms", "rate": "100 kbit/s", **target} for at, until in times]
    if key == "changes":
        slow = [{"known": one.pop("at"), **one} for one in slow]
    return {key: slow, "time": {"dilation": 0, "epoch": "2 ms"}}


BUCKET = {"queue": "1 kB", "burst": "10 kB"}
LINK = {"up_rate": "10 Mbit/s", "down_rate": "10 Mbit/s", **BUCKET}


@pytest.mark.parametrize("bucket", ["up", "down", "antenna", "satellite"])
def test_tokens_are_earned_at_the_rate_of_their_time(skein, bucket):
    settings = world(
        endpoints=[], terminals=[{"name": "u", "count": 1, "lat": 47, "lon": 7, "radius": "0 km"}]
    )
    if bucket == "antenna":
        settings.update(pulses("events", node="g"), gateway={"rate": "10 Mbit/s", **BUCKET})
    elif bucket == "satellite":
        satellite = satellites_of(run_offline(skein, world()))[0]
        settings.update(pulses("events", node=satellite), satellite={"rate": "10 Mbit/s", **BUCKET})
    else:
        settings.update(pulses("events", group="u"), terminal=LINK)
    # Each spell of traffic reaches the bucket during a pulse, or just before it.
    early = {"up": 0, "antenna": 0, "satellite": 4, "down": 4}[bucket]
    (flow,) = traffic("40 Mbit/s", up=bucket in ("up", "satellite"), size="100 B")
    settings["traffic"] = [
        {**flow, "start": f"{start + 1 - early} ms", "stop": f"{start + 2 - early} ms", "rate": "90 Mbit/s"}
        for start in range(100, 1600, 100)
    ]
    delivered = run_offline(skein, settings).summary["synthetic"]["delivered"]
    assert 10 * 3725 < 100 * delivered < 10_000 + 16 * 3725 + 1100


def test_a_change_of_rate_leaves_the_tokens_that_an_event_does(skein):
    packets = [(sent * MS + n, "a", "v", 500) for sent in range(101, 1600, 200) for n in range(30)]
    planned, live = (
        {row["id"]: (row["fate"], row["due_ns"]) for row in send(skein, settings, packets).packets}
        for settings in (world(LINK, **pulses(key, node="a")) for key in ("events", "changes"))
    )
    assert planned == live
    assert 500 * sum(fate == "delivered" for fate, _ in live.values()) < 10_000 + 16 * 3725 + 1500


def test_a_handover_with_no_end_replaces_an_earlier_one(skein):
    settings = world(
        duration="4 s", time={"dilation": 100, "epoch": f"{EPOCH} ns"}, handover={"slot": "16 s"}
    )
    sky = skein("sky", skein.write(settings), "a", "--at", "0 s", "--json").json()["satellites"]
    pairs = ((one["satellite"], other["satellite"]) for one in sky[:3] for other in sky[:3] if one != other)
    for first, second in pairs:
        later = {"at": "40 ms", "node": "a", "handover_to": second}
        alone, both = (
            satellites_of(run_offline(skein, {**settings, "events": events}))
            for events in ([later], [{**later, "at": "20 ms", "handover_to": first}, later])
        )
        assert both[2:] == alone[2:]
