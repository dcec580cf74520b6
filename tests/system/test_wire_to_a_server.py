"""The way from a gateway to a server has no queue, and gets its packets long before they reach it."""

import pytest
from support.offline import MS, event, send, stream, world

FULL_GATEWAY = {"gateway": {"rate": "10 Mbit/s", "queue": "600 ms"}}
FLOOD = stream("a", "v", every=MS // 2, until=1000 * MS)


@pytest.mark.parametrize("routing", [{"controller": "sed -u 's/.*/{}/'"}, {"balance": True}])
def test_answers_hold_while_packets_for_a_server_wait_longer_than_the_lag(skein, routing):
    settings = world({"up_rate": "50 Mbit/s"}, **FULL_GATEWAY, routing={**routing, "period": "100 ms"})
    result = send(skein, settings, FLOOD)
    assert max(row["wait_ns"] or 0 for row in result.packets) > 100 * MS
    assert result.summary["controller"] == {"answers": 15, "late": 0}


@pytest.mark.parametrize("hosts", [1, 3])
@pytest.mark.parametrize("server", [{"gateway": "g"}, {"pop": "p"}])
def test_no_packet_overtakes_another_when_its_delay_falls(skein, server, hosts):
    def dues(events):
        settings = world(events=events, pops=[{"name": "p", "lat": 49, "lon": 8}])
        settings["endpoints"][1] = {"name": "v", **server}
        packets = stream("a", "v", every=5 * MS, until=1200 * MS, bytes=200)
        return [row["due_ns"] for row in send(skein, settings, packets, hosts).packets]

    steps = [(400, 800, "80 ms"), (800, 820, "30 ms")]
    events = [event(start * MS, end * MS, node="v", delay=delay) for start, end, delay in steps]
    plain, delayed = dues([]), dues(events)
    last_late = max(at for at, due in enumerate(delayed) if due == plain[at] + 80 * MS)
    for at in range(last_late + 1, len(plain)):
        assert delayed[at] == max(plain[at], delayed[at - 1] + 1)
