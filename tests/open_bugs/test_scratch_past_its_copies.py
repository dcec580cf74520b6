"""What is left wrong when a sweep's run copies some old files beforehand."""

import tempfile
from pathlib import Path

import pytest
from marks import open_bug
from test_sweep_scratch import give, large_file, sweep
from test_sweep_scratch_as_files import MAP_THEN_WRITE


@open_bug("sweep-maps-stale-temporary-file")
def test_a_change_to_a_temporary_file_shows_through_an_earlier_mapping(skein):
    script = give(skein, "map.py", MAP_THEN_WRITE)
    with tempfile.TemporaryDirectory(dir="/var/tmp") as folder:
        Path(folder, "deep").mkdir()
        Path(folder, "deep/state").write_text("old")
        [apps] = sweep(skein, f"cd {folder}; /usr/bin/python3 -S {script}", seeds="1")
    assert (apps / "app.out").read_text() == "new\n"


@open_bug("sweep-maps-stale-temporary-file")
def test_a_change_shows_through_a_hard_link_in_a_temporary_folder(skein):
    with tempfile.TemporaryDirectory(dir=skein.folder.parent) as folder:
        skein.prefix = ["env", f"TMPDIR={folder}"]
        Path(folder, "second").hardlink_to(give(skein, "first", "old\n"))
        [apps] = sweep(skein, f"echo new >first; cat {folder}/second", seeds="1")
    assert (apps / "app.out").read_text() == "new\n"


@open_bug("sweep-cannot-change-huge-temporary-file")
@pytest.mark.parametrize("any_user", ["nobody"], indirect=True)
def test_a_run_may_replace_another_users_huge_temporary_file(any_user):
    with tempfile.TemporaryDirectory(dir="/var/tmp") as folder:
        Path(folder).chmod(0o777)
        large_file(Path(folder, "old"), 2 << 30)
        [apps] = sweep(any_user, f"cd {folder}; echo new >old; stat -c %s old", seeds="1")
    assert (apps / "app.out").read_text() == "4\n"
