"""An event's delay adds to a trace's."""

from marks import open_bug
from support.offline import MS, Packet, send, world


@open_bug("trace-absorbs-a-routers-delay")
def test_a_gateways_delay_adds_to_a_traced_one(skein):
    (skein.folder / "trace.csv").write_text("time_s,delay_ms\n0,100\n")

    def due_ns(*events):
        settings = world({"trace": "trace.csv"}, events=list(events))
        return send(skein, settings, [Packet(100 * MS, "a", "v")]).packets[0]["due_ns"]

    assert due_ns({"at": "0 s", "node": "g", "delay": "20 ms"}) - due_ns() == 20 * MS
