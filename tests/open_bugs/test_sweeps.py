"""Only a run that did its work should be in a sweep's means."""

import csv

from marks import open_bug
from support.scenario import scenario


@open_bug("sweep-counts-a-silent-failure")
def test_a_run_whose_program_only_says_that_it_failed_does_not_count(skein):
    apps = [{"on": "london", "name": "get", "command": "echo could not connect >&2"}]
    tolerance = {"error": "10 s", "share": "100 %"}
    file = skein.write(scenario(duration="20 s", end_with="get", apps=apps, tolerance=tolerance))
    skein("sweep", file, "--until-counted", 3, "--out", "study", expect=None)
    with (skein.folder / "study/sweep.csv").open() as table:
        assert [row["counts"] for row in csv.DictReader(table)] == ["0"]
