"""`count` on an endpoint: a sweep varies the number of flows."""

import csv

from support.program import FINISHED
from support.scenario import endpoint, scenario


def test_a_sweep_varies_the_number_of_pairs(skein):
    settings = scenario(
        duration="20 s",
        end_with="ping",
        variables={"flows": 1},
        endpoints=[endpoint("london", count="${flows}"), endpoint("madrid", count="${flows}")],
        apps=[{"on": "london", "name": "ping", "command": "ping -c 1 madrid-$SKEIN_INDEX"}],
    )
    vary = "--vary", "variables.flows=1,3"
    skein.start("sweep", skein.write(settings), "--out", "study", "--seeds", "1", *vary).wait(FINISHED)
    pairs = []
    for table in (skein.folder / "study").rglob("packets.csv"):
        with table.open(newline="") as file:
            rows = csv.DictReader(file)
            pairs.append(sorted((row["from"], row["to"]) for row in rows if row["from"].startswith("london")))
        explained = skein.start("explain", table.parent, "--from", "london").wait(0)
        assert all(sender in explained.stdout for sender, _ in pairs[-1])
    assert sorted(pairs) == [[(f"london-{n}", f"madrid-{n}") for n in range(flows)] for flows in (1, 3)]
