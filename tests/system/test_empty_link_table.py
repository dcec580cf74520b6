"""A failed export leaves an empty file."""

from support.offline import world


def test_an_empty_table_of_links_is_warned_of(skein):
    (skein.folder / "empty.csv").touch()
    result = skein.run(world(isl={"links": "empty.csv"}), "--offline")
    assert any("empty.csv: it is empty, so it gives no" in warning for warning in result.summary["warnings"])
