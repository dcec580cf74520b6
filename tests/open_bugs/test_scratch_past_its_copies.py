"""What is left wrong when a sweep's run copies some old files beforehand."""

import tempfile
from pathlib import Path

import pytest
from marks import open_bug
from support.scenario import scenario
from support.waiting import wait_until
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


@open_bug("sweep-cannot-change-huge-temporary-file")
@pytest.mark.parametrize("any_user", ["nobody"], indirect=True)
def test_a_run_may_replace_another_users_huge_temporary_file(any_user):
    with tempfile.TemporaryDirectory(dir="/var/tmp") as folder:
        Path(folder).chmod(0o777)
        large_file(Path(folder, "old"), 2 << 30)
        [apps] = sweep(any_user, f"cd {folder}; echo new >old; stat -c %s old", seeds="1")
    assert (apps / "app.out").read_text() == "4\n"


@open_bug("sweep-run-misses-outside-writes")
def test_a_run_sees_what_another_program_appends_to_an_ignored_file(skein):
    feed = give(skein, "feed", "old\n")
    command = "touch $SKEIN_OUT/here; while [ -e $SKEIN_OUT/here ]; do sleep 0.05; done; cat feed"
    app = {"name": "app", "on": "london", "command": command}
    file = skein.write(scenario(duration="2 min", end_with="app", apps=[app]))
    running = skein.start("sweep", file, "--ignore", "feed", "--out", "study")
    [here] = wait_until(
        lambda: list(skein.folder.glob("data/skein/store/unsaved/*/apps/app/here")), "the run"
    )
    with feed.open("a") as end:
        end.write("new\n")
    here.unlink()
    running.wait()
    [printed] = skein.folder.glob("study/runs/*/apps/app.out")
    assert printed.read_text() == "old\nnew\n"
