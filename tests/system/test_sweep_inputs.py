"""No arm of a sweep mixes runs that had different files, whenever those changed."""

import csv
import shutil
import signal

import pytest
from support.processes import ending
from support.program import APP_FAILED, BAD_INPUT, FINISHED, INCOMPLETE, LATE
from support.scenario import scenario
from support.waiting import wait_until


def sweep_of(skein, command, duration="2 s"):
    app = {"on": "london", "name": "app", "command": command}
    return (
        "sweep",
        skein.write(scenario(duration=duration, apps=[app])),
        "--jobs",
        1,
        "--out",
        "study",
        "--seeds",
    )


def put(file, text):
    file.parent.mkdir(parents=True, exist_ok=True)
    file.unlink() if text is None else file.write_text(text)


def counted_outputs(skein):
    with (skein.folder / "study/sweep.csv").open() as table:
        folders = [row["folder"] for row in csv.DictReader(table) if row["folder"]]
    return [(skein.folder / "study" / folder / "apps/app/seen").read_text() for folder in folders]


CHANGES = {
    "was empty": ("cat conf", "conf", "", "b"),
    "emptied": ("cat conf", "conf", "a", ""),
    "added": ("cat conf || true", "conf", None, "b"),
    "removed": ("cat conf || true", "conf", "a", None),
    "escaped": ("cat my\\ conf", "my conf", "a", "b"),
    "two folders down": ("cd x && cd y && cat conf", "x/y/conf", "a", "b"),
    "after @": ("echo -F f=@body.json", "body.json", "a", "b"),
    "beside a colon": ("echo -cp a.jar:b.jar", "b.jar", "a", "b"),
    "joined to its option": ("grep -frules /dev/null || true", "rules", "a", "b"),
}


@pytest.mark.parametrize("change", CHANGES)
def test_a_change_between_sweeps_is_refused(skein, change):
    command, name, old, new = CHANGES[change]
    if old is not None:
        put(skein.folder / name, old)
    sweep = sweep_of(skein, command)
    skein(*sweep, "1", expect=FINISHED)
    put(skein.folder / name, new)
    assert f'"{name}", which' in skein(*sweep, "1-2", expect=BAD_INPUT).stderr


def with_edit(skein, name, seed, edit):
    """The edit comes from a file that the sweep cannot see, once, before that seed's run reads `name`."""
    put(skein.folder / name, "a\n")
    put(skein.folder / "once", edit)
    put(skein.folder / "user.sh", f'[ "$SKEIN_SEED" = {seed} ] && mv once done && sh done; true')
    return sweep_of(skein, f"sh user.sh; cat {name} >$SKEIN_OUT/seen")


def test_a_file_that_was_only_touched_is_still_watched(skein):
    sweep = with_edit(skein, "conf", 1, "touch conf")
    skein(*sweep, "1-2", expect=FINISHED)
    put(skein.folder / "conf", "b\n")
    skein(*sweep, "1-3", expect=BAD_INPUT)


def test_a_file_that_every_run_so_far_has_only_touched_is_watched(skein):
    sweep = with_edit(skein, "conf", 1, "touch conf")
    skein(*sweep, "1", expect=FINISHED)
    put(skein.folder / "conf", "b\n")
    assert '"conf", which' in skein(*sweep, "1-2", expect=BAD_INPUT).stderr


def test_a_run_that_touched_a_file_is_done_again_if_later_runs_had_another(skein):
    put(skein.folder / "conf", "a\n")
    put(skein.folder / "edit.sh", '[ "$SKEIN_SEED" != 1 ] || touch conf')
    put(skein.folder / "once.sh", "sh edit.sh")
    sweep = (*held_sweep(skein, "sh once.sh; cat conf >$SKEIN_OUT/seen", 2), "1-2")
    interrupt(skein, sweep, signal.SIGKILL)
    put(skein.folder / "conf", "b\n")
    skein(*sweep, expect=INCOMPLETE)
    assert counted_outputs(skein) == ["b\n"]
    skein(*sweep, expect=FINISHED)
    assert counted_outputs(skein) == ["b\n"] * 2


def test_a_program_that_is_rebuilt_between_runs_side_by_side_stays_watched(skein, local_cluster):
    """The short run removes it, and is followed by one that would bring a new one, while the long goes on."""
    cluster = local_cluster(2)
    put(skein.folder / "app.sh", "echo old >$SKEIN_OUT/seen")
    put(skein.folder / "make.sh", "")
    command = "sh user.sh; sh app.sh; touch ran$(echo $SKEIN_DURATION_S); sh user.sh after"
    app = {"on": "london", "name": "app", "command": command}
    sweep = ("sweep", skein.write(scenario(apps=[app])), "--out", "study", *cluster.options)
    put(skein.folder / "user.sh", "sh make.sh $1")
    skein(*sweep, "--vary", "duration=2s", expect=FINISHED)
    put(
        skein.folder / "make.sh",
        """case $SKEIN_DURATION_S$1 in
        3after) until [ -e ran12 ]; do sleep 0.05; done; rm app.sh ;;
        4) echo 'echo new >$SKEIN_OUT/seen' >app.sh ;;
        esac""",
    )
    skein(*sweep, "--vary", "duration=2s,12s,3s,4s", expect=None)
    put(skein.folder / "make.sh", "")
    put(skein.folder / "app.sh", "echo new >$SKEIN_OUT/seen")
    assert '"app.sh", which' in skein(*sweep, "--vary", "duration=2s,4s", expect=BAD_INPUT).stderr


@pytest.mark.parametrize("name, seed, last", [("conf", 1, "b\n"), ("conf", 2, "a\n"), ("app.py", 2, "a\n")])
def test_a_run_during_which_a_file_changed_is_done_again(skein, name, seed, last):
    sweep = with_edit(skein, name, seed, f"echo b >{name}")
    assert f'"{name}" changed during the run' in skein(*sweep, "1-2", expect=INCOMPLETE).stderr
    assert counted_outputs(skein) == [last]
    put(skein.folder / name, last)
    assert "1 of 2 runs to do" in skein(*sweep, "1-2", expect=FINISHED).stderr
    assert counted_outputs(skein) == [last] * 2


def test_a_change_during_an_interrupted_run_is_refused(skein):
    sweep = with_edit(skein, "conf", 2, "echo b >conf")
    started = skein.start(*sweep, "1-9")
    wait_until(lambda: (skein.folder / "conf").read_text() == "b\n", "the edit")
    started.signal(signal.SIGINT)
    started.wait((INCOMPLETE, BAD_INPUT))
    skein(*sweep, "1-9", expect=BAD_INPUT)


def test_a_file_that_every_run_rewrites_is_output(skein):
    put(skein.folder / "state", "old\n")
    put(skein.folder / "app.sh", 'echo "$SKEIN_SEED" >$1')
    sweep = sweep_of(skein, "sh app.sh state")
    for seeds in ("1", "1-3"):
        skein(*sweep, seeds, expect=FINISHED)


def held_sweep(skein, command, seed, duration="4 s"):
    """Each try of that seed's run leaves the file `began`, which the sweep cannot see."""
    put(skein.folder / "user.sh", f'[ "$SKEIN_SEED" != {seed} ] || touch began')
    return sweep_of(skein, f"{command}; status=$?; sh user.sh; exit $status", duration)


def interrupt(skein, arguments, number):
    (skein.folder / "began").unlink(missing_ok=True)
    started = skein.start(*arguments)
    wait_until((skein.folder / "began").exists, "the run")
    with ending(skein.processes()):
        started.signal(number)
    started.wait(INCOMPLETE if number == signal.SIGINT else -number)
    wait_until(lambda: not skein.processes(), "the hosts to exit")


@pytest.mark.parametrize("number", [signal.SIGINT, signal.SIGKILL])
def test_a_program_that_was_supplied_after_an_interrupt_is_watched(skein, number):
    sweep = held_sweep(skein, "sh app.sh", 1)
    interrupt(skein, (*sweep, "1"), number)
    put(skein.folder / "app.sh", "true\n")
    skein(*sweep, "1", expect=FINISHED)
    put(skein.folder / "app.sh", "echo new\n")
    assert '"app.sh", which' in skein(*sweep, "1-2", expect=BAD_INPUT).stderr


@pytest.mark.parametrize(
    "number, old", [(signal.SIGINT, None), (signal.SIGKILL, None), (signal.SIGKILL, "a\n")]
)
def test_settings_that_were_added_after_an_interrupt_are_refused(skein, number, old):
    if old:
        put(skein.folder / "conf", old)
    sweep = held_sweep(skein, "cat conf || true", 2)
    interrupt(skein, (*sweep, "1-2"), number)
    put(skein.folder / "conf", "a\nb\n")
    assert '"conf", which' in skein(*sweep, "1-2", expect=BAD_INPUT).stderr


def test_a_run_that_outlived_its_sweep_is_done_again_if_a_file_has_appeared(skein, local_cluster):
    cluster = local_cluster(1)
    sweep = (*held_sweep(skein, "cat conf >$SKEIN_OUT/seen || true", 1), "1-2", *cluster.options)
    killed = skein.start(*sweep)
    wait_until((skein.folder / "began").exists, "the run")
    killed.signal(signal.SIGKILL)
    killed.wait(-signal.SIGKILL)
    put(skein.folder / "conf", "b\n")
    skein(*sweep, expect=FINISHED)
    assert counted_outputs(skein) == ["b\n"] * 2


def test_a_program_that_a_killed_sweeps_run_made_is_output(skein):
    put(skein.folder / "make.sh", 'echo "echo $SKEIN_SEED" >$1')
    sweep = held_sweep(skein, "sh make.sh app.sh", 1)
    interrupt(skein, (*sweep, "1"), signal.SIGKILL)
    for _ in range(2):
        skein(*sweep, "1-2", expect=FINISHED)


@pytest.mark.parametrize("old", ["exit 1", None])
def test_a_failing_program_may_be_mended_while_the_sweep_goes_on(skein, old):
    if old:
        put(skein.folder / "app.sh", old)
    put(skein.folder / "user.sh", '[ "$SKEIN_SEED" != 2 ] || echo true >app.sh; exit $1')
    sweep = sweep_of(skein, "sh app.sh; sh user.sh $?")
    assert "[3/3] seed=3: failed" not in skein(*sweep, "1-3", expect=(APP_FAILED, LATE)).stderr
    put(skein.folder / "app.sh", "echo new\n")
    assert '"app.sh", which' in skein(*sweep, "1-4", expect=BAD_INPUT).stderr


def as_release_0_3_1_left_it(study, without="\0"):
    for notes in study.glob("runs/*/.skein.files"):
        lines = [line for line in notes.read_text().splitlines(keepends=True)[1:] if without not in line]
        (study / f".pending/{notes.parent.name}.files").write_text("".join(["\n", *lines]))
        notes.unlink()


@pytest.mark.parametrize("is_old", [False, True])
def test_a_spoiled_run_stays_out_when_its_second_try_is_interrupted(skein, is_old):
    put(skein.folder / "conf", "a\n")
    put(skein.folder / "edit.sh", '[ "$SKEIN_SEED" = 1 ] || echo b >conf')
    put(skein.folder / "once.sh", "[ ! -e edit.sh ] || sh edit.sh")
    sweep = (*held_sweep(skein, "sh once.sh; cat conf >$SKEIN_OUT/seen", 2), "1-2")
    assert "changed during the run" in skein(*sweep, expect=INCOMPLETE).stderr
    put(skein.folder / "conf", "a\n")
    put(skein.folder / "edit.sh", None)
    interrupt(skein, sweep, signal.SIGINT)
    if is_old:
        as_release_0_3_1_left_it(skein.folder / "study")
        (notes,) = (skein.folder / "study/.pending").glob("seed2-*.files")
        notes.write_text(notes.read_text().replace("~conf", "=conf"))
        interrupt(skein, sweep, signal.SIGINT)
    assert "1 of 2 runs to do" in skein(*sweep, expect=FINISHED).stderr
    assert counted_outputs(skein) == ["a\n"] * 2


def test_a_log_that_only_an_earlier_releases_killed_try_wrote_is_output(skein):
    put(skein.folder / "errors.log", "an earlier error\n")
    put(skein.folder / "app", '[ "$SKEIN_SEED" = 1 ] || [ -e began ] || echo ended >>$1')
    sweep = (*held_sweep(skein, "sh app errors.log", 2), "1-2")
    interrupt(skein, sweep, signal.SIGKILL)
    pending = skein.folder / "study/.pending"
    for file in list(pending.glob("seed2-*.files")) + list(pending.glob("seed2-*.id")):
        file.write_text(file.read_text().removeprefix("begun"))
        file.rename(file.with_stem("seed2-000000000000"))
    assert "1 of 2 runs to do" in skein(*sweep, expect=FINISHED).stderr


@pytest.mark.parametrize("is_old", [False, True])
def test_a_copy_of_the_runs_alone_knows_their_files(skein, is_old):
    study = skein.folder / "study"
    for name in "conf", "in_1":
        put(skein.folder / name, "a\n")
    sweep = sweep_of(skein, "cat conf in_$SKEIN_SEED")
    skein(*sweep, "1", expect=FINISHED)
    if is_old:
        as_release_0_3_1_left_it(study, without="in_1")
        assert "0 of 1 runs to do" in skein(*sweep, "1", expect=FINISHED).stderr
    shutil.copytree(study.rename(skein.folder / "first") / "runs", study / "runs")
    assert "0 of 1 runs to do" in skein(*sweep, "1", expect=FINISHED).stderr
    put(skein.folder / "conf", "b\n")
    assert '"conf", which' in skein(*sweep, "1-2", expect=BAD_INPUT).stderr
