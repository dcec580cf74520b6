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


def test_a_pair_that_an_arm_lacks_has_no_throughput_there(skein):
    """Nor is it 0, as it is for a pair that exists and sends nothing."""
    settings = scenario(
        duration="20 s",
        end_with="ping",
        variables={"flows": 1, "senders": 2},
        endpoints=[endpoint("london", count="${flows}"), endpoint("madrid", count="${flows}")],
        apps=[
            {
                "on": "london",
                "name": "ping",
                "command": "[ $SKEIN_INDEX -ge $senders ] || ping -c 1 madrid-$SKEIN_INDEX",
            }
        ],
    )
    vary = "--vary", "variables.flows=1,2", "--vary", "variables.senders=1,2"
    skein.start("sweep", skein.write(settings), "--out", "study", *vary).wait(FINISHED)
    with (skein.folder / "study" / "sweep-values.csv").open(newline="", encoding="utf-8") as file:
        carried = {
            (row["variables.flows"], row["variables.senders"]): float(row["value"]) > 0
            for row in csv.DictReader(file)
            if (row["subject"], row["measure"]) == ("london-1 → madrid-1", "volume delivered")
        }
    assert carried == {("2", "1"): False, ("2", "2"): True}
