"""A backup that has kept a store's whole path."""

from support.scenario import scenario


def test_its_runs_are_taken_in(skein):
    run = skein.run(scenario(duration="100 ms"), "--offline").summary["run"]
    runs = skein.folder / "data/skein/store/runs"
    deep = runs / "backup/home/me/.local/share/skein/clusters/0123/h0/store/runs"
    deep.mkdir(parents=True)
    (runs / run).rename(deep / run)
    assert [row["run"] for row in skein("runs", "--json").json()] == [run]


def test_they_are_found_at_any_depth_beside_links_that_lead_in_a_circle(skein):
    run = skein.run(scenario(duration="100 ms"), "--offline").summary["run"]
    runs = skein.folder / "data/skein/store/runs"
    deep = runs / ("backup/" * 30)
    deep.mkdir(parents=True)
    (runs / run).rename(deep / run)
    for name in "abcd":
        (runs / "backup" / name).symlink_to(".")
    assert [row["run"] for row in skein("runs", "--json", timeout=30).json()] == [run]
