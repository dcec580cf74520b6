"""Commands that write for the user replace only what skein wrote, and only if it is unchanged."""

import os
import shutil
import signal
from pathlib import Path

import pytest
from promises.result import file_digests
from support.program import BAD_INPUT, PROGRAM
from support.scenario import scenario
from support.waiting import wait_until

SHORT = scenario(duration="1 s")
LIST = ".skein.sums"


def append_to(path):
    path.parent.mkdir(parents=True, exist_ok=True)
    with path.open("a") as file:
        file.write("# mine\n")


def edit_keeping_size_and_time(path):
    before = path.stat()
    path.write_bytes(path.read_bytes().swapcase())
    os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))


CHANGES = {
    "inputs": lambda folder: append_to(folder / "inputs/sites.csv"),
    "analysis.py": lambda folder: append_to(folder / "apps/analysis.py"),
    "scenario.toml": lambda folder: append_to(folder / "scenario.toml"),
    "summary.json": lambda folder: append_to(folder / "summary.json"),
    "report.html": lambda folder: append_to(folder / "report.html"),
    "nodes.csv": lambda folder: edit_keeping_size_and_time(folder / "nodes.csv"),
    "link": lambda folder: (folder / "apps/link").symlink_to("../nodes.csv"),
}


def test_a_changed_result_is_refused_before_the_run_starts(skein):
    first = skein.run(SHORT, "--offline").folder
    for number, (name, change) in enumerate(CHANGES.items()):
        folder = skein.folder / f"out-{number}"
        shutil.copytree(first, folder)
        change(folder)
        before = file_digests(folder)
        refusal = skein("run", skein.write(SHORT), "--offline", "--out", folder, expect=BAD_INPUT).stderr
        assert name in refusal
        skein("fetch", "last", "--out", folder, expect=BAD_INPUT)
        assert file_digests(folder) == before
    assert len(skein("runs", "--json").json()) == 1


def test_an_unchanged_result_is_replaced_whole_and_files_beside_it_stay(skein):
    app = {"name": "old", "on": "london", "command": 'mkdir $SKEIN_OUT/d; echo > "$SKEIN_OUT/d/a  b\nc"'}
    folder = skein.run(scenario(duration="1 s", apps=[app], record={"hops": True})).folder
    skein("report", folder)
    append_to(folder / "notes/ideas.txt")
    second = skein.run(SHORT, "--offline").folder
    skein("fetch", "last", "--out", folder)
    assert (folder / "notes/ideas.txt").read_text() == "# mine\n"
    shutil.rmtree(folder / "notes")
    assert file_digests(folder) == file_digests(second)


def test_a_result_with_no_list_is_not_replaced(skein):
    folder = skein.run(SHORT, "--offline").folder
    (folder / LIST).unlink()
    before = file_digests(folder)
    assert "no record" in skein("fetch", "last", "--out", folder, expect=BAD_INPUT).stderr
    assert file_digests(folder) == before


def test_a_file_added_during_the_run_stays_and_the_run_is_saved(skein):
    run = skein.start_run(scenario(duration="600 s"))
    skein.wait_for_run_time(run, 0.1)
    append_to(run.out / "flows.csv")
    skein("stop")
    assert "flows.csv" in run.wait(1).stderr
    assert (run.out / "flows.csv").read_text() == "# mine\n"
    skein("fetch", "last", "--out", "elsewhere")


def test_a_report_replaces_only_an_unchanged_report(skein):
    folder = skein.run(SHORT, "--offline").folder
    page, notes = skein.folder / "page.html", skein.folder / "notes.html"
    page.touch()
    for _ in range(2):
        skein("report", "last", "--out", page)
    assert skein("report", "last", "--out", "/dev/stdout").stdout.count("</html>") == 1
    for mine in (page, notes, folder / "report.html"):
        append_to(mine)
    for taken in (page, notes, folder / "report.html", folder / "nodes.csv"):
        before = taken.read_bytes()
        assert taken.name in skein("report", "last", "--out", taken, expect=BAD_INPUT).stderr
        assert taken.read_bytes() == before


def test_a_sweep_keeps_an_edited_table_and_an_edited_run(skein):
    failing = scenario(duration="1 s", apps=[{"on": "london", "command": "false"}])
    sweep = ("sweep", skein.write(failing), "--out", "study")
    skein(*sweep, expect=(4, 6))
    (run,) = (skein.folder / "study/runs").iterdir()
    for mine in (skein.folder / "study/sweep.csv", run / "notes.txt"):
        append_to(mine)
        assert mine.name in skein(*sweep, "--redo", expect=BAD_INPUT).stderr
        assert mine.read_text().endswith("# mine\n")
        mine.unlink()
    assert len(skein("runs", "--json").json()) == 1
    skein(*sweep, "--redo", expect=(4, 6))


# A signal from outside could find a fetch finished, or holding the lock of the whole folder.
STOP_AT_DRAFT = """
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int fd) {
  static int times;
  char link[32], path[4096] = "";
  sprintf(link, "/proc/self/fd/%d", fd);
  if (readlink(link, path, 4095) > 0 && strstr(path, "/out/.skein-unfinished-") && !times++) raise(SIGSTOP);
  return syscall(SYS_fsync, fd);
}
"""


def test_the_next_fetch_clears_what_a_killed_one_left_but_not_what_another_is_writing(skein):
    app = {"on": "london", "command": "head -c 200M /dev/zero > $SKEIN_OUT/data"}
    whole = skein.run(scenario(duration="2 s", apps=[app])).folder
    out, source, library = (skein.folder / name for name in ("out", "shim.c", "shim.so"))
    append_to(out / ".skein-backup/notes")
    source.write_text(STOP_AT_DRAFT)
    skein.spawn(["cc", "-shared", "-fPIC", "-o", library, source], "cc").wait(0)
    stopping = ["env", f"LD_PRELOAD={library}", "ASAN_OPTIONS=verify_asan_link_order=0"]

    def paused_fetch():
        known = set(out.iterdir())
        fetch = skein.spawn([*stopping, PROGRAM, "fetch", "last", "--out", out], "fetch")
        status = Path(f"/proc/{fetch.process.pid}/status")
        wait_until(lambda: "(stopped)" in status.read_text(), "the draft")
        assert set(out.iterdir()) > known
        return fetch

    killed, slow = paused_fetch(), paused_fetch()
    killed.signal(signal.SIGKILL)
    killed.wait()
    skein("fetch", "last", "--out", out)
    slow.signal(signal.SIGCONT)
    slow.wait(0)
    assert {entry.name for entry in out.iterdir()} == {".skein-backup", *os.listdir(whole)}


@pytest.mark.parametrize("redirection", [">/dev/full", ">&-"])
def test_output_that_cannot_be_written_is_a_failure(skein, redirection):
    file = skein.write(SHORT)
    for command in (f"run {file} --offline", f"check {file} --json", "runs", "status --json", "--version"):
        shell = skein.spawn(["sh", "-c", f"{PROGRAM} {command} {redirection}"], "sh").wait(1)
        assert "cannot write standard output" in shell.stderr
    assert [run["state"] for run in skein("runs", "--json").json()] == ["saved"]
