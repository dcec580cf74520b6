"""One Reno user whose packets take several ways, so that they and their acknowledgements are reordered."""

SHELL = {"name": "s", "altitude": "1100 km", "inclination": 55, "planes": 18, "per_plane": 18, "phasing": 1}
FLOW = {"from": "a", "to": "b", "model": "bulk", "congestion_control": "reno", "start": "1 s"}


def sprayed(seed, duration):
    ends = {"a": "Berlin", "b": "Mumbai"}
    return {
        "format": 10,  # Later ones refuse it. Its results must still replay.
        "seed": seed,
        "duration": duration,
        "time": {"dilation": 0},
        "shells": [SHELL],
        "terminal": {"up_rate": "50 Mbit/s", "down_rate": "50 Mbit/s", "queue": "50 ms"},
        "routing": {"metric": "hops", "equal_cost": True, "split": "packet"},
        "terminals": [
            {"name": name, "count": 1, "city": city, "radius": "1 m"} for name, city in ends.items()
        ],
        "traffic": [FLOW],
    }
