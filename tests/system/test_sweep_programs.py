"""A sweep sees that a program has changed, however its command names it."""

import os
import signal

import pytest
from support.program import BAD_INPUT, FINISHED, INCOMPLETE
from support.scenario import scenario
from support.waiting import wait_until

NAMINGS = {
    "in its name": ("bin/send_${algo}.sh", {}),
    "in its folder": ('"$build"/send_cubic.sh', {}),
    "with a default": ("bin/send_${other:-cubic}.sh", {}),
    "in the application's env": ("sh $PROGRAM", {"PROGRAM": "bin/send_cubic.sh"}),
    "set by the command": ("B=${build}; cd $B && ./send_$algo.sh", {}),
    "inherited": ("$TOOLS/send_cubic.sh", {}),
    "in a loop": ("for d in none $build; do for a in reno 'cubic'; do $d/send_$a.sh; done; done", {}),
    "in a continued loop": ("for a in reno \\\n  cubic; do bin/send_$a.sh; done", {}),
    "in a loop over braces": ("bash -c 'for a in {reno,cubic}; do bin/send_$a.sh; done'", {}),
    "behind braces": ("bash -c 'cat {lib,bin}/send_{reno,{bbr,cubic}}.sh; true'", {}),
    "behind a range": ("bash -c 'cat bin/send_cubi{a..d}.sh; true'", {}),
    "on PATH": ("send_cubic.sh", {}),
}


@pytest.mark.parametrize("naming", NAMINGS)
def test_a_changed_program_is_seen(skein, naming):
    program = skein.folder / "bin/send_cubic.sh"
    program.parent.mkdir()
    program.write_text("#!/bin/sh\necho old\n")
    program.chmod(0o755)
    skein.environment["TOOLS"] = str(program.parent)
    if naming == "on PATH":
        skein.environment["PATH"] += os.pathsep + str(program.parent)
    command, env = NAMINGS[naming]
    app = {"on": "london", "command": command, "env": env}
    file = skein.write(scenario(duration="1 s", variables={"algo": "cubic", "build": "bin"}, apps=[app]))
    for _ in range(2):
        skein("sweep", file, "--out", "study", expect=FINISHED)
    program.write_text("#!/bin/sh\necho new\n")
    refused = skein("sweep", file, "--seeds", "1-2", "--out", "study", expect=BAD_INPUT)
    assert "send_cubic.sh" in refused.stderr and "has changed" in refused.stderr


@pytest.mark.parametrize("name, value", [("SEED", "2"), ("ENDPOINT", "london"), ("DURATION_S", "1")])
def test_a_file_named_by_one_of_skeins_variables_is_seen(skein, name, value):
    for each in "1", value:
        (skein.folder / f"in_{each}.txt").write_text("old\n")
    app = {"on": "london", "command": f"cat in_$SKEIN_{name}.txt"}
    arguments = (
        "sweep",
        skein.write(scenario(duration="1 s", apps=[app])),
        "--seeds",
        "1-2",
        "--out",
        "study",
    )
    for _ in range(2):
        skein(*arguments, expect=FINISHED)
    (skein.folder / f"in_{value}.txt").write_text("new\n")
    assert f"in_{value}.txt" in skein(*arguments, expect=BAD_INPUT).stderr


@pytest.mark.parametrize(
    "command, name",
    [
        ("cat in_{1..3}", "in_3"),
        ("cat in_{10..02..4}", "in_06"),
        ("for n in {1..3}; do cat in_$n; done", "in_2"),
        ("for n in {a,b}{1..2}; do cat in_$n; done", "in_b2"),
        ("for t in {1..100}; do :; done; for a in x y z; do for b in 1 2 3; do cat $a$b; done; done", "x3"),
        ("for n in {1..9999}; do cat in_$n || break; done", "in_1"),
    ],
)
def test_a_file_named_by_a_range_is_seen(skein, command, name):
    (skein.folder / name).write_text("old\n")
    app = {"on": "london", "command": f"bash -c '{command}; true'"}
    arguments = ("sweep", skein.write(scenario(duration="3 s", apps=[app])), "--out", "study")
    skein(*arguments, expect=FINISHED)
    (skein.folder / name).write_text("new\n")
    assert f'"{name}", which' in skein(*arguments, expect=BAD_INPUT).stderr


def test_a_sweep_may_vary_which_program_is_on_its_path(skein):
    for build in ("old", "new"):
        (skein.folder / build).mkdir()
        (skein.folder / build / "call").write_text(f"#!/bin/sh\necho {build}\n")
        (skein.folder / build / "call").chmod(0o755)
    app = {"on": "london", "command": "PATH=$PWD/$build:$PATH call"}
    file = skein.write(scenario(duration="1 s", variables={"build": "old"}, apps=[app]))
    options = ("--vary", "variables.build=old,new", "--jobs", 1, "--out", "study")
    skein("sweep", file, *options, expect=FINISHED)
    (skein.folder / "new/call").write_text("#!/bin/sh\n")
    assert "new/call" in skein("sweep", file, *options, expect=BAD_INPUT).stderr


MAKERS = {
    "redirected": ('echo "echo $n" >run.sh && sh run.sh', True),
    "an option's": ('echo "echo $n" | sort -o run.sh && sh ./run.sh', True),
    "new": ("cp arm$n run.sh && sh run.sh", False),
}


@pytest.mark.parametrize("maker", MAKERS)
def test_a_command_may_make_its_own_program(skein, maker):
    command, was_there = MAKERS[maker]
    for name in ("arm1", "arm2", *["run.sh"] * was_there):
        (skein.folder / name).write_text(f"echo {name}\n")
    file = skein.write(
        scenario(duration="1 s", variables={"n": 1}, apps=[{"on": "london", "command": command}])
    )
    for seeds in ("1", "1-2"):
        options = ("--vary", "variables.n=1,2", "--seeds", seeds, "--jobs", 1)
        skein("sweep", file, *options, "--out", "study", expect=FINISHED)


@pytest.mark.parametrize("ending", [signal.SIGINT, signal.SIGKILL])
def test_a_log_that_only_an_interrupted_run_wrote_is_output(skein, ending):
    (skein.folder / "errors.log").write_text("an earlier error\n")
    (skein.folder / "app").write_text(
        '[ "$SKEIN_SEED" = 1 ] || [ -e began ] || { echo ended >>$1; touch began; }\n'
    )
    file = skein.write(scenario(duration="3 s", apps=[{"on": "london", "command": "sh app errors.log"}]))
    arguments = ("sweep", file, "--jobs", 1, "--out", "study", "--seeds")
    started = skein.start(*arguments, "1-3")
    wait_until((skein.folder / "began").exists, "the second run")
    started.signal(ending)
    started.wait(INCOMPLETE if ending == signal.SIGINT else -ending)
    for _ in range(2):
        skein(*arguments, "1-3", expect=FINISHED)


def test_a_run_with_live_changes_is_kept_under_another_releases_name(skein):
    file = skein.write(scenario(duration="8 s"))
    started = skein.start("sweep", file, "--out", "study")
    wait_until(lambda: skein("event", "node=london", "loss=1%", expect=None).status == 0, "a change")
    started.wait(FINISHED)
    (run,) = (skein.folder / "study/runs").iterdir()
    assert "[[changes]]" in (run / "scenario.toml").read_text()
    run.rename(run.with_name("seed1-000000000000"))
    assert "0 of 1 runs to do" in skein("sweep", file, "--out", "study", expect=FINISHED).stderr
