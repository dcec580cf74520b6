"""A probe behind Poisson traffic on one slow link measures an M/D/1 queue."""

import math
import random
import statistics
from decimal import Decimal, localcontext

import pytest
from support.offline import send
from support.probes import run_with_probes
from support.scenario import PLACES, endpoint, scenario

LINK_BPS, SERVICE_NS = 50e6, 200_000  # For 1,250 bytes.
PROBE_RATE, PROBE_BYTES = 300, 64
FAST = "100 Gbit/s"


def one_slow_link(load, seconds, queue):
    """All traffic meets at the gateway's one antenna; every other link is too fast to matter."""
    place = dict(zip(("lat", "lon"), PLACES["madrid"]))
    rate = load * LINK_BPS - PROBE_RATE * PROBE_BYTES * 8
    return scenario(
        duration=f"{seconds} s",
        time={"dilation": 0},
        satellite={"rate": FAST},
        terminal={"up_rate": FAST, "down_rate": FAST},
        gateway={
            "antennas": 1,
            "rate": f"{LINK_BPS:.0f} bit/s",
            "queue": queue,
            "rate_at_min_elevation": "100 %",
        },
        gateways=[{"name": "g", **place}],
        terminals=[{"name": "users", "count": 10, "radius": "1 km", **place}],
        traffic=[{"from": "users", "to": "gateway", "rate": f"{rate:.0f} bit/s", "size": "1250 B"}],
        endpoints=[endpoint("madrid"), {"name": "server", "gateway": "g", "ground_delay": "1 ms"}],
    )


def probe_offline(skein, load, seconds, queue):
    draw, packets, sent = random.Random(1), [], 0
    while (sent := sent + round(draw.expovariate(PROBE_RATE) * 1e9)) < seconds * 1e9:
        packets.append((sent, "madrid", "server", PROBE_BYTES))
    return send(skein, one_slow_link(load, seconds, queue), packets)


def chance_of_waiting_over(services, load):
    """Erlang's formula. Its terms nearly cancel, hence the digits."""
    with localcontext(prec=60):
        terms = [Decimal(load) * (k - Decimal(services)) for k in range(int(services) + 1)]
        below = sum(
            (x ** k if k else Decimal(1)) / math.factorial(k) * (-x).exp() for k, x in enumerate(terms)
        )
        return 1 - (1 - load) * float(below)


def percentile_ns(share, load):
    return (
        next(n / 100 for n in range(10_000) if chance_of_waiting_over(n / 100, load) < 1 - share) * SERVICE_NS
    )


def measured_waits(evidence):
    """By the probes' clocks, less the lateness that each row admits, and less the time of an idle path."""
    trips = [
        trip for trip in evidence.trips if trip.received.exact and trip.sent.after - trip.sent.before < 300e3
    ]
    times = [trip.measured_ns - (trip.row["released_ns"] - trip.row["due_ns"]) for trip in trips]
    idle_model = min(trip.model_ns for trip in trips)
    idle = statistics.median(time for time, trip in zip(times, trips) if trip.model_ns < idle_model + 1000)
    assert idle - idle_model < 300e3
    # A stall of the machine in the instant of handing over is in neither account.
    waits = [time - idle for time, trip in zip(times, trips) if time - trip.model_ns < 1e6]
    assert len(waits) > 0.99 * len(trips) > 1000
    return waits


def assert_md1(waits, load, tolerance, jitter_ns=0):
    mean_ns, tail_ns = load * SERVICE_NS / (2 * (1 - load)), percentile_ns(0.95, load)
    assert abs(statistics.mean(waits) - mean_ns) < tolerance * mean_ns + jitter_ns
    assert abs(statistics.quantiles(waits, n=20)[-1] - tail_ns) < 1.5 * tolerance * tail_ns + jitter_ns


def above_the_least(times):
    idle = min(times)
    return [time - idle for time in times]


# Each tolerance is over four standard errors of a sample path this long.
@pytest.mark.parametrize("load, tolerance", [(0.5, 0.10), (0.8, 0.12), (0.9, 0.20)])
def test_waits_are_those_of_md1(skein, load, tolerance):
    rows = probe_offline(skein, load, seconds=30, queue="1 s").packets
    assert {row["fate"] for row in rows} == {"delivered"}
    assert_md1(above_the_least([row["due_ns"] - row["sent_ns"] for row in rows]), load, tolerance)


@pytest.mark.alone
def test_a_program_measures_the_waits_of_md1(skein):
    """The seed fixes the sample path, but not where the probe samples it."""
    load, tolerance, seconds = 0.8, 0.12, 30
    probe = ("--poisson", "--rate", PROBE_RATE, "--bytes", PROBE_BYTES, "--seconds", seconds - 2)
    settings = one_slow_link(load, seconds, queue="1 s")
    evidence = run_with_probes(skein, settings, ["madrid", "server"], ["server"], probe_options=probe)
    assert_md1(above_the_least([trip.model_ns for trip in evidence.trips]), load, tolerance)
    assert_md1(measured_waits(evidence), load, tolerance, jitter_ns=30e3)


def test_overload_loses_the_excess_and_fills_the_queue(skein):
    result = probe_offline(skein, 1.25, seconds=10, queue="10 ms")
    waits = [row["wait_ns"] for row in result.packets if row["fate"] == "delivered"]
    assert 1 - len(waits) / len(result.packets) == pytest.approx(0.2, abs=0.03)
    synthetic = result.summary["synthetic"]
    assert synthetic["queue_full"] / synthetic["offered"] == pytest.approx(0.2, abs=0.01)
    assert {row["fate"] for row in result.packets} == {"delivered", "queue_full"}
    assert 9e6 < statistics.median(waits) and max(waits) < 10.02e6
