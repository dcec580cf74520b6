"""A still ring of 20 satellites over the equator. From `s/0/0` to `s/0/3`, one way has 3 links and one 17."""

from .scenario import scenario

SHORT, LONG = ("s/0/0", "s/0/1"), ("s/0/0", "s/0/19")


def ring(mbps=0, **settings):
    """Each way carries 100 Mbit/s. `a` and 1,000 terminals are under `s/0/0`; `g` and `v` under `s/0/3`."""
    load = {
        "terminals": [{"name": "town", "count": 1000, "lat": 0, "lon": 0, "radius": "50 km"}],
        "traffic": [{"from": "town", "to": "gateway", "rate": f"{mbps} Mbit/s"}],
    }
    return scenario(
        **{
            "time": {"dilation": 0, "epoch": "100 ms"},
            "shells": [{"name": "s", "altitude": "1000 km", "inclination": 0, "planes": 1, "per_plane": 20}],
            "isl": {"rate": "100 Mbit/s"},
            "gateway": {"antennas": 1},
            "gateways": [{"name": "g", "lat": 0, "lon": 54}],
            "endpoints": [{"name": "a", "lat": 0, "lon": 0}, {"name": "v", "gateway": "g"}],
            "record": {"loads": True},
            **(load if mbps else {}),
            **settings,
        }
    )


def loads_of(result, link):
    return [row for row in result.table("loads") if (row["from"], row["to"]) == link]
