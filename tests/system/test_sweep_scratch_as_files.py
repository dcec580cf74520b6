"""A sweep's run finds its scratch files to be ordinary ones, and all that it changes there is kept."""

import json
import os
import subprocess
import tempfile
from pathlib import Path

import pytest
from support.program import FINISHED
from support.scenario import scenario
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


def test_a_change_to_a_temporary_file_shows_through_an_earlier_mapping(any_user, temporary):
    old = give(any_user, temporary / "deep/state", "machine's")
    script = give(any_user, "map.py", MAP_THEN_WRITE)
    command = f"mkdir -p {old.parent}; cd {temporary}; printf old >>deep/state; /usr/bin/python3 -S {script}"
    [apps] = sweep(any_user, command, seeds="1")
    assert (apps / "app.out").read_text() == "new\n" and old.read_text() == "machine's"


def test_a_change_shows_through_a_hard_link(any_user):
    own = give(any_user, "deep/first", "old\n")
    os.link(own, any_user.folder / "second")
    [apps] = sweep(any_user, "echo new >deep/first; cat second", seeds="1")
    assert (apps / "app.out").read_text() == "new\n" and own.read_text() == "old\n"
    assert kept(apps) == {"deep/first": "new\n", "second": "new\n"}


def test_a_temporary_folder_has_no_old_name_of_a_changed_file(any_user):
    with tempfile.TemporaryDirectory(dir=any_user.folder.parent) as folder:
        os.chmod(folder, 0o777)
        any_user.environment["TMPDIR"] = folder
        Path(folder, "second").hardlink_to(give(any_user, "first", "old\n"))
        [apps] = sweep(any_user, "echo new >first; ls -A $TMPDIR; mktemp", seeds="1")
        assert Path((apps / "app.out").read_text()).parent == Path(folder)
        assert os.listdir(folder) == ["second"]


def test_a_copy_has_its_originals_mode_date_and_kind(any_user):
    os.utime(give(any_user, "deep/program", "#!/bin/sh\n"), ns=(0, 10**18 + 1))
    (any_user.folder / "deep/program").chmod(0o750)
    (any_user.folder / "deep/link").symlink_to("nowhere")
    os.mkfifo(any_user.folder / "deep/pipe")
    (any_user.folder / "deep").chmod(0o555)
    command = "stat -c '%n %A %.9Y' deep deep/*"
    expected = subprocess.check_output(command, shell=True, cwd=any_user.folder, text=True)
    [apps] = sweep(any_user, command, seeds="1")
    assert (apps / "app.out").read_text() == expected and not list(apps.glob("scratch*"))


def test_keeping_a_runs_files_follows_none_of_its_links(any_user):
    give(any_user, "a/one", "old")
    [apps] = sweep(any_user, "mv a z; ln -s z a", seeds="1")
    assert kept(apps)["z/one"] == "old"


def test_a_socket_or_pipe_that_a_run_leaves_is_no_loss(skein):
    bind = "import socket; socket.socket(socket.AF_UNIX).bind('/tmp/socket')"
    sweep(skein, f'mkfifo pipe && /usr/bin/python3 -S -c "{bind}"', seeds="1")
    [summary] = skein.folder.glob("study/runs/*/summary.json")
    assert json.loads(summary.read_text())["verdict"] != "degraded"


def test_a_folder_with_the_store_in_it_can_be_walked(any_user):
    [apps] = sweep(any_user, "touch mine $SKEIN_OUT/out; find data/skein/store/unsaved", seeds="1")
    found = {Path(line).name for line in (apps / "app.out").read_text().splitlines()}
    assert (apps / "app.err").read_text() == "" and "out" in found and "root" not in found


def test_a_file_that_keeps_its_size_and_date_is_kept(any_user):
    for name in "slow", "fast":
        os.utime(give(any_user, name, name), (1e9, 1e9))
    [apps] = sweep(any_user, "mv fast slow", seeds="1")
    assert kept(apps) == {"slow": "fast"}


def test_a_renamed_folder_is_kept_as_the_run_saw_it(any_user):
    for name in "a/one", "a/gone", "a/b/two", "a/c/three", "a/d/four", "a/e/five", "back/six":
        give(any_user, name, name).chmod(0o444)
    command = "mv a z; rm -rf z/gone z/d; mkdir z/d; mv z/b z/y; mv z/c x; mv back away; mv away back"
    [apps] = sweep(any_user, command, seeds="1")
    assert kept(apps) == {
        "z/one": "a/one",
        "z/y/two": "a/b/two",
        "x/three": "a/c/three",
        "z/e/five": "a/e/five",
    }


def test_a_run_may_use_the_name_of_another_users_huge_temporary_file(any_user):
    with tempfile.NamedTemporaryFile(dir="/var/tmp") as old:
        large_file(Path(old.name), 2 << 30)
        [apps] = sweep(any_user, f"echo new >{old.name}; cat {old.name}", seeds="1")
        assert os.path.getsize(old.name) == 2 << 30
    assert (apps / "app.err").read_text() == "" and (apps / "app.out").read_text() == "new\n"
    assert kept(apps) == {f"scratch@0+tmp{old.name}": "new\n"}


def test_shared_memory_is_kept_if_it_is_the_temporary_folder(any_user):
    any_user.prefix = [*any_user.prefix, "env", "TMPDIR=/dev/shm"]
    names = "london", "new-york"
    file = any_user.write(
        scenario(duration="2 s", apps=[{"on": on, "command": "hostname >>$TMPDIR/log"} for on in names])
    )
    any_user("sweep", file, "--out", "study", expect=FINISHED)
    [apps] = any_user.folder.glob("study/runs/*/apps")
    assert kept(apps) == {f"scratch@0+tmp/dev/shm/{name}/log": f"{name}\n" for name in names}
