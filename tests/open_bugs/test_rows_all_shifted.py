"""A table whose every row may be shifted should not be read in silence."""

from marks import open_bug
from support.offline import world


@open_bug("every-row-shifted-is-misread")
def test_an_unquoted_comma_in_every_row_is_noticed(skein):
    (skein.folder / "trace.csv").write_text("time_s,up_kbps,down_kbps\n0,2,500,\n1,1,500,\n")
    told = skein("check", skein.write(world({"trace": "trace.csv"})), expect=None)
    assert "trace.csv" in told.stdout + told.stderr
