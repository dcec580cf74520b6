"""No arm of a sweep mixes runs that had different files, whenever those changed."""

import csv
import signal

import pytest
from support.program import APP_FAILED, BAD_INPUT, FINISHED, INCOMPLETE, LATE, PROGRAM
from support.scenario import scenario
from support.waiting import wait_until


def sweep_of(skein, command, duration="1 s", **keys):
    app = {"on": "london", "name": "app", "command": command, **keys}
    return "sweep", skein.write(scenario(duration=duration, apps=[app])), "--jobs", 1, "--out", "study"


def seen(skein):
    with (skein.folder / "study/sweep.csv").open() as table:
        folders = [row["folder"] for row in csv.DictReader(table) if row["folder"]]
    return [(skein.folder / "study" / folder / "apps/app.out").read_text() for folder in folders]


def wait_for_try(skein, seed):
    wait_until(lambda: list(skein.folder.glob(f"study/.pending/seed{seed}-*.id")), "the run")


@pytest.mark.parametrize("is_outside", [False, True])
def test_a_change_to_a_file_whose_name_is_computed_is_refused(skein, tmp_path_factory, is_outside):
    folder = tmp_path_factory.mktemp("outside") if is_outside else skein.folder
    (folder / "in_2").write_text("old")
    sweep = sweep_of(
        skein, f"cat {folder}/in_$(expr 1 + 1)", **({"inputs": str(folder)} if is_outside else {})
    )
    skein(*sweep, expect=FINISHED)
    (folder / "in_2").write_text("new")
    assert 'in_2", which' in skein(*sweep, "--seeds", "1-2", expect=BAD_INPUT).stderr
    assert seen(skein) == ["old"]
    skein(*sweep, "--seeds", "1-2", "--redo", expect=FINISHED)
    assert seen(skein) == ["new"] * 2


def test_after_a_change_during_the_sweep_no_run_counts_until_it_is_undone_or_ignored(skein):
    (skein.folder / "conf").write_text("a")
    sweep = (*sweep_of(skein, "cat conf", "3 s"), "--seeds", "1-2")
    started = skein.start(*sweep)
    wait_for_try(skein, 2)
    (skein.folder / "conf").write_text("b")
    (skein.folder / "notes").write_text("b")
    done = started.wait(INCOMPLETE)
    assert '"conf", "notes" changed during the sweep' in done.stderr and "add --ignore" in done.stdout
    assert seen(skein) == ["a"]
    assert "0 of 2 runs to do" in skein(*sweep, "--ignore", "*", expect=FINISHED).stderr
    (skein.folder / "conf").write_text("a")
    assert "1 of 2 runs to do" in skein(*sweep, "--ignore", "notes", expect=FINISHED).stderr
    assert seen(skein) == ["a"] * 2


def test_a_run_that_outlived_its_sweep_is_done_again_if_a_file_has_appeared(skein, local_cluster):
    cluster = local_cluster(1)
    sweep = (*sweep_of(skein, "cat conf || true", "3 s"), *cluster.options)
    killed = skein.start(*sweep)
    skein.wait_for_run_time(killed, 0.5, *cluster.options)
    killed.signal(signal.SIGKILL)
    killed.wait(-signal.SIGKILL)
    (skein.folder / "conf").write_text("b")
    skein(*sweep, expect=FINISHED)
    assert seen(skein) == ["b"]


def test_a_failing_program_may_be_mended_and_is_then_watched(skein):
    sweep = sweep_of(skein, "sh app.sh")
    skein(*sweep, expect=(APP_FAILED, LATE))
    (skein.folder / "app.sh").write_text("true")
    assert "2 of 2 runs to do" in skein(*sweep, "--seeds", "1-2", expect=FINISHED).stderr
    (skein.folder / "app.sh").write_text("echo new")
    skein(*sweep, "--seeds", "1-3", expect=BAD_INPUT)


def test_skeins_own_logs_results_and_store_are_no_change(skein):
    work = skein.folder / "work"
    work.mkdir()
    file = skein.write(scenario(duration="1 s", apps=[{"on": "london", "command": "true"}]))
    file.rename(work / "s.toml")
    script = f"""cd work; export XDG_DATA_HOME=$PWD/data; skein={PROGRAM}
        $skein sweep s.toml --out study >first.log 2>&1
        $skein run s.toml --offline --out result && $skein report result --out page.html
        $skein sweep s.toml --out study --seeds 1-2 2>&1 | cat | tee second.log
        $skein sweep s.toml --out study --seeds 1-2"""
    done = skein.spawn(["sh", "-c", script], "sh").wait(FINISHED)
    assert "1 of 2 runs to do" in done.stdout and "0 of 2 runs to do" in done.stderr
    assert (work / "page.html").exists() and "changed" not in done.output


@pytest.mark.parametrize("remedy", ["inputs", "no --ignore"])
def test_runs_that_lacked_a_file_are_not_mixed_with_those_that_have_it(skein, remedy):
    (skein.folder / "conf").write_text("given")
    command = "cat conf || printf default"
    skein(*sweep_of(skein, command), "--ignore", "conf", "--ignore", "*.toml", expect=FINISHED)
    assert seen(skein) == ["default"]
    more = "--seeds", "1-2", "--ignore", "*.toml"
    if remedy == "inputs":
        skein(*sweep_of(skein, command, inputs="conf"), *more, "--ignore", "conf", expect=FINISHED)
    else:
        assert '"conf", which' in skein(*sweep_of(skein, command), *more, expect=BAD_INPUT).stderr
        skein(*sweep_of(skein, command), *more, "--redo", expect=FINISHED)
    assert seen(skein) == ["given"] * 2
