"""The loss of a host should take a synthetic terminal's queue, as a planned `down` of its satellite does."""

from marks import open_bug
from support.scenario import scenario


@open_bug("terminal-keeps-sending-after-a-loss")
def test_a_synthetic_terminal_loses_its_queue_with_a_lost_satellite(skein):
    def counts(**log):
        settings = scenario(
            duration="4 s",
            time={"dilation": 0, "epoch": "100 ms"},
            shells=[{"name": "s", "altitude": "2000 km", "inclination": 0, "planes": 1, "per_plane": 40}],
            gateways=[{"name": "g", "lat": 0, "lon": 46}],
            endpoints=[],
            terminal={"up_rate": "2 Mbit/s", "queue": "1 s"},
            terminals=[{"name": "x", "count": 1, "lat": 0, "lon": 1, "radius": "1 km"}],
            traffic=[{"from": "x", "to": "gateway", "rate": "4 Mbit/s", "size": "1250 B"}],
            **log,
        )
        synthetic = skein.run(settings, "--offline").summary["synthetic"]
        return synthetic["delivered"], synthetic["queue_full"]

    loss = {"known": "2 s", "until": "3 s", "by": "the loss of h9", "satellites": ["s/0/0"]}
    assert counts(changes=[loss]) == counts(
        events=[{"at": "2 s", "until": "3 s", "node": "s/0/0", "down": True}]
    )
