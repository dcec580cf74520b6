"""A sweep's run finds its scratch files to be ordinary ones, and all that it changes there is kept."""

import os
import re
import tempfile
from pathlib import Path

import pytest
from support.program import FINISHED
from support.scenario import scenario
from support.waiting import wait_until
from test_sweep_scratch import give, large_file, sweep

MAP_THEN_WRITE = """
import mmap, os
view = mmap.mmap(os.open("deep/state", os.O_RDONLY), 0, prot=mmap.PROT_READ)
os.write(os.open("deep/state", os.O_WRONLY), b"new")
print(view[:].decode())
"""


@pytest.fixture
def temporary():
    """For `nobody`, it is root's."""
    with tempfile.TemporaryDirectory(dir="/var/tmp") as folder:
        os.chmod(folder, 0o777)
        yield Path(folder)


def kept(apps):
    files = [path for path in apps.glob("scratch*/**/*") if path.is_file()]
    return {str(path.relative_to(apps)).removeprefix("scratch@0/"): path.read_text() for path in files}


def test_a_change_shows_through_an_earlier_mapping(any_user):
    state = give(any_user, "deep/state", "old")
    give(any_user, "map.py", MAP_THEN_WRITE)
    [apps] = sweep(any_user, "/usr/bin/python3 -S map.py", seeds="1")
    assert (apps / "app.out").read_text() == "new\n" and state.read_text() == "old"
    assert kept(apps) == {"deep/state": "new"}


def test_a_change_to_a_file_that_was_read_only_shows_through_an_earlier_mapping(any_user):
    give(any_user, "deep/state", "old").chmod(0o444)
    give(any_user, "map.py", MAP_THEN_WRITE.replace("os.write", "os.chmod('deep/state', 0o644); os.write"))
    [apps] = sweep(any_user, "/usr/bin/python3 -S map.py", seeds="1")
    assert (apps / "app.out").read_text() == "new\n"


def test_untouched_files_that_their_owner_cannot_read_are_not_kept(any_user):
    for mode in 0o000, 0o111, 0o200:
        give(any_user, f"mode-{mode:o}", "secret").chmod(mode)
    [apps] = sweep(any_user, "true", seeds="1")
    assert kept(apps) == {}


def named_as_stale(skein, command, *options):
    """The old files that a sweep of one run warns of."""
    app = {"name": "app", "on": "london", "start": "0.1 s", "command": command}
    file = skein.write(scenario(duration="2 min", end_with="app", apps=[app]))
    said = skein("sweep", file, "--out", "study", *options, expect=FINISHED).stderr
    lists = re.findall(r"changed or removed the old (.*)\. If it also", said)
    return {Path(name).name for names in lists for name in re.split(", | and ", names)}


@pytest.mark.parametrize(
    "afterwards", [":", "printf old >deep/state", "mv deep/state moved", "rm -r deep; mkdir deep"]
)
def test_a_run_that_may_have_read_old_bytes_is_not_counted_in_silence(any_user, temporary, afterwards):
    give(any_user, temporary / "deep/state", "old")
    script = give(any_user, "map.py", MAP_THEN_WRITE)
    command = f"cd {temporary}; /usr/bin/python3 -S {script}; {afterwards}"
    assert named_as_stale(any_user, command) == {"state"}


def test_ignored_files_and_links_between_the_folders_are_warned_of_too(any_user):
    with tempfile.TemporaryDirectory(dir=any_user.folder.parent) as folder:
        os.chmod(folder, 0o777)
        any_user.environment["TMPDIR"] = folder
        Path(folder, "second").hardlink_to(give(any_user, "linked", "old"))
        give(any_user, "ignored", "old").chmod(0o444)
        give(any_user, Path(folder, os.fsdecode(b"\xff\n")), "old")
        command = f"chmod 644 ignored; echo new | tee linked ignored {folder}/??"
        named = named_as_stale(any_user, command, "--ignore", "ignored")
    assert len(named) == 3 and {"linked", "ignored"} < named


def test_changes_that_leave_no_old_bytes_behind_get_no_warning(any_user, temporary):
    for name in "watched", "__pycache__/old.pyc", temporary / "read", temporary / "opened":
        give(any_user, name, "old")
    os.link(give(any_user, temporary / "first", "old"), temporary / "second")
    give(any_user, temporary / "empty", "")
    command = (
        f"echo new | tee watched new; mv new __pycache__/old.pyc; cd {temporary};"
        "cat read; : >>opened; echo new | tee first empty fresh"
    )
    assert named_as_stale(any_user, command) == set()


def test_a_change_shows_through_a_hard_link(any_user, temporary):
    own = give(any_user, "deep/first", "old\n")
    os.link(own, any_user.folder / "second")
    other = temporary / "first"
    other.write_text("old\n")
    os.chown(other, own.stat().st_uid, own.stat().st_gid)
    os.link(other, temporary / "second")
    [apps] = sweep(any_user, f"echo new | tee deep/first >{other}; cat second {temporary}/second", seeds="1")
    assert (apps / "app.out").read_text() == "new\nnew\n"
    assert own.read_text() == other.read_text() == "old\n"
    assert list(kept(apps).values()) == ["new\n"] * 4


def test_a_folder_with_the_store_in_it_can_be_walked(any_user):
    [apps] = sweep(any_user, "touch mine $SKEIN_OUT/out; find data/skein/store/unsaved", seeds="1")
    found = {Path(line).name for line in (apps / "app.out").read_text().splitlines()}
    assert (apps / "app.err").read_text() == "" and "out" in found and "layers" not in found


def test_a_file_that_keeps_its_size_and_date_is_kept(any_user):
    for name in "slow", "fast":
        os.utime(give(any_user, name, name), (1e9, 1e9))
    [apps] = sweep(any_user, "mv fast slow", seeds="1")
    assert kept(apps) == {"slow": "fast"}


def test_a_renamed_folder_is_kept_as_the_run_saw_it(any_user):
    """Ignored files are not copied beforehand."""
    for name in "a/one", "a/gone", "a/b/two", "a/c/three", "a/d/four", "a/e/five", "back/six":
        give(any_user, name, name).chmod(0o444)
    command = "mv a z; rm -rf z/gone z/d; mkdir z/d; mv z/b z/y; mv z/c x; mv back away; mv away back"
    [apps] = sweep(any_user, command, "--ignore", "a", "--ignore", "back", seeds="1")
    assert kept(apps) == {
        "z/one": "a/one",
        "z/y/two": "a/b/two",
        "x/three": "a/c/three",
        "z/e/five": "a/e/five",
    }


@pytest.mark.parametrize("size", [4, 40 << 20])
def test_a_run_may_change_another_users_file_in_a_temporary_folder(any_user, temporary, size):
    old = temporary / "old"
    large_file(old, size)
    [apps] = sweep(any_user, f"echo new >{old}; cat {old}", seeds="1")
    assert (apps / "app.err").read_text() == "" and (apps / "app.out").read_text() == "new\n"
    assert old.stat().st_size == size


def test_what_others_change_in_a_temporary_folder_is_not_kept(any_user, temporary):
    others = temporary / "others"
    large_file(others, 4)
    app = {
        "name": "app",
        "on": "london",
        "command": "cd $SKEIN_OUT; touch here; while [ -e here ]; do sleep 0.05; done",
    }
    file = any_user.write(scenario(duration="10 min", end_with="app", apps=[app]))
    running = any_user.start("sweep", file, "--out", "study")
    [here] = wait_until(
        lambda: list(any_user.folder.glob("data/skein/store/unsaved/*/apps/app/here")), "the run"
    )
    others.unlink()
    here.unlink()
    running.wait(FINISHED)
    [apps] = any_user.folder.glob("study/runs/*/apps")
    assert kept(apps) == {}


def test_shared_memory_is_kept_if_it_is_the_temporary_folder(any_user):
    any_user.prefix = [*any_user.prefix, "env", "TMPDIR=/dev/shm"]
    names = "london", "new-york"
    file = any_user.write(
        scenario(duration="2 s", apps=[{"on": on, "command": "hostname >>$TMPDIR/log"} for on in names])
    )
    any_user("sweep", file, "--out", "study", expect=FINISHED)
    [apps] = any_user.folder.glob("study/runs/*/apps")
    assert kept(apps) == {f"scratch@0+tmp/dev/shm/{name}/log": f"{name}\n" for name in names}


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


def test_a_change_to_an_input_shows_through_a_mapping_whatever_is_ignored(skein):
    give(skein, "deep/state", "old")
    give(skein, "map.py", MAP_THEN_WRITE)
    app = {"name": "app", "on": "london", "command": "/usr/bin/python3 -S map.py", "inputs": ["deep"]}
    file = skein.write(scenario(duration="2 min", end_with="app", apps=[app]))
    skein("sweep", file, "--ignore", "*", "--out", "study", expect=FINISHED)
    [printed] = skein.folder.glob("study/runs/*/apps/app.out")
    assert printed.read_text() == "new\n"
