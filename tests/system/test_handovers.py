"""Handovers cost exactly what the scenario says, and applications are warned in time."""

import json
import shlex
import statistics
import sys

import pytest
from support.offline import MS, send, stream
from support.probes import run_with_probes
from support.scenario import background_load, endpoint, scenario

NAMES = ["london", "new-york"]
APART = [endpoint("london", host="h0"), endpoint("new-york", host="h1")]
STAMP_LINES = "import sys, time\nfor line in sys.stdin: print(time.time_ns(), line, end='', flush=True)"


@pytest.mark.alone
def test_a_storm_of_free_handovers_loses_nothing(skein):
    settings = scenario(
        duration="4 s",
        time={"dilation": 600},
        handover={"slot": "120 s", "in_flight": "forward", "outage": "0 ms"},
        terminal={"min_elevation": 10},
        endpoints=APART,
        record={"hops": True},
        **background_load(terminals=30_000),
    )
    summary = run_with_probes(
        skein, settings, NAMES, NAMES, "--hosts", 3, probe_options=("--rate", 500)
    ).result.summary
    assert summary["handovers"]["total"] > 15 * 25_000 and summary["handovers"]["cross_host"] > 0
    for kind in ("real", "synthetic"):
        assert summary[kind]["delivered"] == summary[kind]["offered"] > 1000


@pytest.mark.parametrize("dilation, hosts", [(15, 1), (150, 3)])
def test_an_outage_loses_just_its_worth(skein, dilation, hosts):
    """The receiver is a server, so only the sender's link has outages."""
    settings = scenario(
        duration="8 s",
        time={"dilation": dilation},
        handover={"slot": f"{dilation} s", "outage": "100 ms"},
        gateways=[{"name": "g", "lat": 48, "lon": 8}],
        endpoints=[endpoint("london"), {"name": "server", "gateway": "g", "ground_delay": "1 ms"}],
    )
    packets = stream("london", "server", every=2 * MS, until=7900 * MS, bytes=200)
    result = send(skein, settings, packets, hosts)
    handovers = result.table("handovers")
    assert handovers and all(row["outage_ns"] == 100e6 for row in handovers)

    for row in result.packets:
        is_in_outage = any(0 <= row["sent_ns"] - each["time_ns"] < 100 * MS for each in handovers)
        assert (row["fate"], row["detail"]) == (
            ("no_link", "handover") if is_in_outage else ("delivered", "")
        )
    assert result.summary["real"]["no_link"] == 50 * sum(row["time_ns"] < 7900 * MS for row in handovers)


def test_dropping_in_flight_loses_only_packets_under_way_at_a_handover(skein):
    settings = scenario(
        duration="5 s",
        time={"dilation": 100},
        handover={"slot": "50 s", "in_flight": "drop"},
        endpoints=APART,
    )
    east, west = (stream(*ends, every=2 * MS, until=4800 * MS, bytes=200) for ends in (NAMES, NAMES[::-1]))
    result = send(skein, settings, east + west, hosts=3)
    dropped = [row for row in result.packets if row["fate"] != "delivered"]
    assert len(dropped) > 20
    for row in dropped:
        assert (row["fate"], row["detail"]) == ("no_link", "handover")
        assert any(0 <= each["time_ns"] - row["sent_ns"] < 150e6 for each in result.table("handovers")), row


@pytest.mark.alone
def test_free_handovers_cause_no_delay_spike(skein):
    settings = scenario(
        duration="8 s", time={"dilation": 60}, handover={"slot": "30 s"}, endpoints=APART, **background_load()
    )
    evidence = run_with_probes(skein, settings, NAMES, NAMES, "--hosts", 2, probe_options=("--rate", 500))
    assert len(evidence.result.table("handovers")) >= 10
    assert max(trip.row["wait_ns"] for trip in evidence.trips) < 1e6

    # A stall of the machine hits a few slot changes. One that the emulator causes hits most of them.
    def typical_worst_error(phase_ns):
        worst = {}
        for trip in evidence.trips:
            slot, since = divmod(trip.row["due_ns"] - phase_ns, 500e6)
            if since < 100e6:
                worst[slot] = max(worst.get(slot, 0), trip.measured_ns - trip.model_ns)
        return statistics.quantiles(worst.values(), n=4)[0]

    assert typical_worst_error(0) < 2 * typical_worst_error(300e6) + 1e6


@pytest.mark.alone
def test_notices_come_at_their_time_and_tell_the_truth(skein):
    reader = (
        f"curl --silent --no-buffer $SKEIN_API/notices | {sys.executable} -S -c {shlex.quote(STAMP_LINES)}"
    )
    settings = scenario(
        duration="8 s",
        time={"dilation": 100},
        handover={"slot": "50 s", "outage": "20 ms"},
        notices={"lead": "200 ms"},
        endpoints=APART,
        apps=[{"on": name, "name": name, "command": reader} for name in NAMES],
    )
    result = skein.run(settings, "--hosts", 3)
    for name in NAMES:
        lines = [line.split(" ", 1) for line in result.app_output(name).splitlines()]
        notices = [{"heard": result.run_time(int(at)), **json.loads(text)} for at, text in lines]
        planned = {
            # Each host reads the wall clock for itself.
            round(result.run_time(each["at_unix_ns"]), -5): each
            for each in notices
            if each["kind"] == "planned"
        }
        handovers = {row["time_ns"]: row for row in result.table("handovers") if row["endpoint"] == name}
        expected = [time for time in handovers if time > 2e9]
        assert len(expected) >= 5 and set(expected) <= set(planned)
        errors = []
        for time in expected:
            notice, row = planned[time], handovers[time]
            assert [notice[key] for key in ("from", "to", "outage_ns")] == [row["from"], row["to"], 20e6]
            errors.append(notice["heard"] - (time - 200e6))
        assert {time for time in planned if time < 8e9} <= set(handovers), "it was told of another's handover"
        assert min(errors) > -0.1e6
        # The reader is an ordinary process, which a busy machine may keep waiting.
        assert statistics.median(errors) < 10e6
