"""Each run of a sweep has its own copy of the scenario's folder, and empty temporary folders."""

import contextlib
import os
import socket
import tempfile
from pathlib import Path

import pytest
from support.program import BAD_INPUT, FINISHED
from support.scenario import scenario, to_toml

AS_ORDINARY_USER = ["unshare", "--map-user=1000", "--map-group=1000"]


def sweep(skein, command, *options, seeds="1-2", expect=FINISHED, **keys):
    """Returns each run's apps/, by seed."""
    app = {"name": "app", "on": "london", "command": command, **keys}
    file = skein.write(scenario(duration="1 min", end_with="app", apps=[app]))
    skein("sweep", file, "--seeds", seeds, "--out", "study", *options, expect=expect)
    return sorted(skein.folder.glob("study/runs/*/apps"))


def give(skein, name, text):
    path = skein.folder / name
    path.parent.mkdir(exist_ok=True)
    path.write_text(text)
    for each in path, path.parent:
        os.chown(each, skein.folder.stat().st_uid, skein.folder.stat().st_gid)
    return path


def in_own_mounts(skein, script):
    """skein then runs after `script`, in a mount namespace that the machine does not share."""
    skein.prefix = ["unshare", "--map-root-user", "--mount", "sh", "-c", f'{script} && exec "$@"', "sh"]


@pytest.mark.parametrize("jobs", [1, 2])
def test_a_run_sees_the_users_files_and_its_own_changes_only(any_user, jobs):
    old = [give(any_user, name, "old\n") for name in ("log", "deep/log")]
    new = [Path(folder, f"skein-test-{os.getpid()}") for folder in (any_user.folder, "/tmp", "/var/tmp")]
    names = f"log deep/log {new[0].name} {new[1]} {new[2]}"
    runs = sweep(any_user, f"echo $SKEIN_SEED | tee -a {names}; cat {names} >$SKEIN_OUT/seen", "--jobs", jobs)
    seen = [(apps / "app/seen").read_text().split() for apps in runs]
    assert seen == [["old", seed, "old", seed, seed, seed, seed] for seed in "12"]
    assert [path.read_text() for path in old] == ["old\n"] * 2
    assert not any(path.exists() for path in new)
    assert not list(any_user.folder.glob("data/skein/**/.skein-unfinished-*/root"))


@pytest.mark.parametrize("options", ["noexec", "size=128m"])
def test_a_run_has_its_copy_though_the_store_runs_no_program_or_has_no_room_for_it(skein, options):
    give(
        skein,
        "work.sh",
        "#!/bin/sh\nmkdir made; stat -c %s video | tee made/size >/tmp/size; ln -s size made/link",
    )
    (skein.folder / "work.sh").chmod(0o755)
    large_file(skein.folder / "video", 129 << 20)
    in_own_mounts(skein, f"mkdir -p data && mount -t tmpfs -o {options} none data")
    [apps] = sweep(skein, "./work.sh", seeds="1")
    for kept in "scratch@0/made/size", "scratch@0+tmp/tmp/size":
        assert (apps / kept).read_text() == f"{129 << 20}\n"


ANSWER_EVERY_VIEW = "while read -r view; do echo {}; done"


def test_a_controller_has_scratch_files_of_its_own(any_user):
    old = give(any_user, "learnt", "old\n")
    routing = {"controller": f"{ANSWER_EVERY_VIEW}; echo $SKEIN_SEED >>learnt"}
    file = any_user.write(scenario(duration="2 s", grace="30 s", routing=routing))
    any_user("sweep", file, "--offline", "--seeds", "1-2", "--out", "study")
    kept = sorted(any_user.folder.glob("study/runs/*/apps/scratch@0/learnt"))
    assert [path.read_text() for path in (old, *kept)] == ["old\n", "old\n1\n", "old\n2\n"]
    assert not list(any_user.folder.glob("data/skein/**/.skein-unfinished-*/root"))


def test_a_controller_has_inputs_too(any_user):
    give(any_user, "steer.sh", f"stat -c %s model >$SKEIN_OUT/size; {ANSWER_EVERY_VIEW}")
    large_file(any_user.folder / "model", 1 << 30)
    routing = {"controller": "sh steer.sh", "inputs": ["steer.sh", "model"]}
    file = any_user.write(scenario(duration="2 s", grace="30 s", routing=routing))
    any_user("sweep", file, "--offline", "--ignore", "*", "--out", "study")
    [size] = any_user.folder.glob("study/runs/*/apps/controller/size")
    assert size.read_text() == f"{1 << 30}\n"


def test_a_controller_shares_the_applications_scratch_files_to_its_end(any_user):
    app = {"name": "app", "on": "london", "command": "until [ -s asked ]; do sleep 0.05; done; cp asked told"}
    routing = {"controller": f"echo word >asked; {ANSWER_EVERY_VIEW}; sleep 0.3; cp told heard"}
    settings = scenario(duration="10 min", grace="30 s", end_with="app", apps=[app], routing=routing)
    any_user("sweep", any_user.write(settings), "--out", "study", expect=FINISHED)
    [heard] = any_user.folder.glob("study/runs/*/apps/scratch@0/heard")
    assert heard.read_text() == "word\n" and not (any_user.folder / "asked").exists()


def test_what_a_run_leaves_in_the_scenarios_folder_is_in_its_result(any_user):
    give(any_user, "read", "input\n")
    gone = give(any_user, "build/stale", "old\n")
    command = "rm -r build && mkdir build && cat read >build/new && : >>read && rm $(mktemp) && ls build"
    [apps] = sweep(any_user, command, seeds="1")
    assert (apps / "app.out").read_text() == "new\n" and gone.exists()
    kept = {
        str(path.relative_to(apps)): path.read_text() for path in apps.glob("scratch*/**/*") if path.is_file()
    }
    assert kept == {"scratch@0/build/new": "input\n"}


def test_what_a_run_leaves_in_the_temporary_folders_is_in_its_result(any_user):
    names = [f"/tmp/skein-test-{os.getpid()}", "/var/tmp/deep/result"]
    runs = sweep(any_user, f"mkdir /var/tmp/deep; echo $SKEIN_SEED | tee {' '.join(names)}")
    for seed, apps in zip("12", runs, strict=True):
        assert [Path(f"{apps}/scratch@0+tmp{name}").read_text() for name in names] == [f"{seed}\n"] * 2


def test_a_run_may_write_in_a_folder_that_the_user_shares_with_others(any_user):
    (any_user.folder / "lab/out").mkdir(parents=True)  # For `nobody`, all of these are root's.
    for name in "lab", "lab/out":
        (any_user.folder / name).chmod(0o777)
    for number in range(10_000):
        (any_user.folder / f"lab/{number}").symlink_to("old")
    (any_user.folder / "lab/out/deep").mkdir()
    (any_user.folder / "lab/out/deep").chmod(0o777)
    old = any_user.folder / "lab/old"
    old.write_text("old\n")
    old.chmod(0o666)
    [apps] = sweep(any_user, "echo new | tee -a lab/old >lab/out/deep/file", seeds="1")
    assert (apps / "scratch@0/lab/old").read_text() == "old\nnew\n" and old.read_text() == "old\n"
    assert (apps / "scratch@0/lab/out/deep/file").read_text() == "new\n"


def test_a_run_may_change_anothers_file_deep_in_the_users_own_folder(any_user):
    give(any_user, "data/own", "")
    give(any_user, "data/deep/own", "")
    for number in range(10_000):
        (any_user.folder / f"data/{number}").symlink_to("own")
    old = any_user.folder / "data/deep/old"  # For `nobody`, it is root's.
    old.write_text("old\n")
    old.chmod(0o666)
    [apps] = sweep(any_user, "echo new >data/deep/old; cat data/deep/old", seeds="1")
    assert (apps / "app.out").read_text() == "new\n" and old.read_text() == "old\n"


def large_file(path, size):
    with path.open("w") as file:
        file.truncate(size)
    path.chmod(0o666)


def test_a_run_replaces_a_large_file_of_another_user_and_keeps_no_copy_of_the_rest(any_user):
    large_file(any_user.folder / "capture", 65 << 20)
    large_file(any_user.folder / "input", 10)
    [apps] = sweep(any_user, "echo new >capture; wc -c <capture", seeds="1")
    assert (apps / "app.out").read_text() == "4\n"
    assert [path.name for path in apps.glob("scratch*/*")] == ["capture"]


@pytest.mark.parametrize("excess", ["256 MiB", "20000 files"])
def test_a_folder_too_large_to_copy_is_refused_until_its_data_is_an_input(skein, excess):
    give(skein, "corpus/first", "given\n")
    if "MiB" in excess:
        large_file(skein.folder / "corpus/capture", 2 << 30)
    else:
        for number in range(20_000):
            (skein.folder / f"corpus/{number}").touch()
    file = skein.write(scenario(duration="2 s", apps=[{"on": "london", "command": "true"}]))
    said = skein("sweep", file, "--out", "study", expect=BAD_INPUT).stderr
    assert f'over {excess}, with the most in "corpus"' in said and "`inputs`" in said
    [apps] = sweep(skein, "cat corpus/first", seeds="1", inputs="corpus")
    assert (apps / "app.out").read_text() == "given\n" and not list(apps.glob("scratch*"))


def test_the_files_and_sockets_that_inputs_names_are_in_reach(any_user):
    """One socket is bound under another name and then linked into place, as ssh does."""
    with tempfile.TemporaryDirectory(dir="/var/tmp") as name, contextlib.ExitStack() as stack:
        folder = Path(name)
        folder.chmod(0o755)
        give(any_user, folder / "v2/input", "given\n")
        give(any_user, folder / "unnamed", "hidden\n")
        (folder / "current").symlink_to("v2")
        (any_user.folder / "linked").symlink_to(folder / "current/input")
        for path in folder / "plain", folder / "control.a1b2", any_user.folder / "s":
            server = stack.enter_context(socket.socket(socket.AF_UNIX))
            with contextlib.chdir(path.parent):
                server.bind(path.name)
            server.listen()
            path.chmod(0o777)
        (folder / "control").hardlink_to(folder / "control.a1b2")
        (folder / "control.a1b2").unlink()
        sockets = [f"{folder}/plain", f"{folder}/control", "s"]
        connect = f"import socket; [socket.socket(socket.AF_UNIX).connect(each) for each in {sockets}]"
        command = f'/usr/bin/python3 -S -c "{connect}" && cat linked && ls {folder}'
        [apps] = sweep(any_user, command, seeds="1", inputs=[*sockets, "linked"])
    assert (apps / "app.out").read_text().split() == ["given", "control", "current", "plain", "v2"]
    assert not list(apps.glob("scratch*"))


@pytest.mark.parametrize("user", [[], AS_ORDINARY_USER], ids=["root", "ordinary"])
def test_no_run_can_change_an_input(skein, user):
    files = [give(skein, name, "old\n") for name in ("file", "corpus/file", "corpus/mounted/hidden")]
    in_own_mounts(skein, "mount -t tmpfs none corpus/mounted")
    skein.prefix += user
    command = "echo new | LC_ALL=C tee file corpus/file corpus/mounted/new own 2>&1 | grep -c Read-only"
    [apps] = sweep(skein, command, seeds="1", inputs=["file", "corpus"])
    assert (apps / "app.out").read_text() == "3\n" and (apps / "scratch@0/own").read_text() == "new\n"
    assert [path.read_text() for path in files] == ["old\n"] * 3


def test_inputs_need_no_call_that_linux_5_10_lacks(skein):
    give(skein, "file", "old\n")
    skein.prefix += ["strace", "-f", "-o", "/dev/null", "--trace=mount_setattr", "--seccomp-bpf"]
    skein.prefix += ["--inject=mount_setattr:error=ENOSYS"]
    [apps] = sweep(skein, "echo new >file; cat file", seeds="1", inputs=["file"])
    assert (apps / "app.out").read_text() == "old\n"


def test_an_input_that_holds_the_scenarios_folder_leaves_that_the_runs_own(skein):
    script = give(skein, "bin/write", "echo new >log; cat log")
    log = give(skein, "work/log", "old\n")
    app = {"name": "app", "on": "london", "command": f"sh ../bin/{script.name}", "inputs": [".", ".."]}
    file = give(skein, "work/s.toml", to_toml(scenario(duration="1 min", end_with="app", apps=[app])))
    skein("sweep", file, "--out", "study", expect=FINISHED)
    [apps] = skein.folder.glob("study/runs/*/apps")
    assert (apps / "app.out").read_text() == "new\n" and log.read_text() == "old\n"


def test_a_run_has_the_watched_files_and_the_scenario_and_no_others(skein):
    for name in "notes", ".git/HEAD", "lib/used", "lib/plot.ipynb", "big/named", "big/other":
        give(skein, name, "old\n")
    skein("run", give(skein, "first.toml", to_toml(scenario(duration="1 s"))), "--offline", "--out", "result")
    give(skein, "result/mine", "old\n")
    ignored = "--ignore", "notes", "--ignore", "*.ipynb", "--ignore", "big"
    runs = sweep(skein, "find . -path ./data -prune -o -type f -print", *ignored, inputs="big/named")
    [file] = skein.folder.glob("*scenario.toml")
    assert len(runs) == 2
    for apps in runs:
        seen = {os.path.normpath(line) for line in (apps / "app.out").read_text().split()}
        assert seen == {file.name, "first.toml", "lib/used", "big/named", "result/mine"}


@pytest.mark.parametrize("user", [[], AS_ORDINARY_USER], ids=["root", "ordinary"])
def test_mounts_in_the_scenarios_folder_are_in_sight_and_not_shared(skein, user):
    for name in "log", "deep/log", "mounted/hidden":
        give(skein, name, "old\n")
    in_own_mounts(skein, "mount -t tmpfs none mounted && echo old >mounted/log")
    skein.prefix += user
    names = "log deep/log mounted/log"
    runs = sweep(skein, f"echo $SKEIN_SEED | tee -a {names} >new; cat {names}", "--jobs", 1)
    for seed, apps in zip("12", runs, strict=True):
        assert (apps / "app.out").read_text().split() == ["old", seed] * 3
        kept = {
            str(path.relative_to(apps / "scratch@0"))
            for path in apps.glob("scratch@0/**/*")
            if path.is_file()
        }
        assert kept == {"new", *names.split()}


def test_the_store_may_be_in_an_overlay(skein):
    """As in a container, whose own files are an overlay."""
    overlay = "mount -t overlay -o lowerdir=parts/a,upperdir=parts/b,workdir=parts/c,userxattr none data"
    in_own_mounts(
        skein, f"mkdir data parts && mount -t tmpfs none parts && mkdir parts/a parts/b parts/c && {overlay}"
    )
    runs = sweep(skein, "echo $SKEIN_SEED >>log", "--jobs", 1)
    assert [(apps / "scratch@0/log").read_text() for apps in runs] == ["1\n", "2\n"]


def test_a_host_that_lacks_the_scenarios_folder_gives_each_run_an_empty_one(skein, local_cluster):
    apps = [{"name": "app", "on": "london", "command": "ls; echo $SKEIN_SEED >>log; cat log"}]
    file = skein.folder / "laptop/work/scenario.toml"
    file.parent.mkdir(parents=True)
    file.write_text(to_toml(scenario(duration="2 s", apps=apps)))
    in_own_mounts(skein, "mount -t tmpfs none laptop")
    cluster = local_cluster(1)
    skein.prefix = []
    skein("sweep", file, "--seeds", "1-2", "--out", "study", *cluster.options, expect=FINISHED)
    for seed, apps in zip("12", sorted(skein.folder.glob("study/runs/*/apps")), strict=True):
        assert (apps / "app.out").read_text() == (apps / "scratch@0/log").read_text() == f"{seed}\n"


def test_a_single_run_still_writes_to_the_scenarios_folder(skein):
    skein.run(scenario(duration="2 s", apps=[{"on": "london", "command": "echo kept >log"}]))
    assert (skein.folder / "log").read_text() == "kept\n"
