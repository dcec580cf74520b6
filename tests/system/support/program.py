"""Runs the program under test."""

import contextlib
import itertools
import json
import os
import signal
import subprocess
from pathlib import Path

from promises.result import Result

from .scenario import to_toml
from .waiting import wait_until

REPOSITORY = Path(__file__).resolve().parents[3]
PROGRAM = Path(os.environ.get("SKEIN", REPOSITORY / "build/skein")).resolve()

VALID, BAD_INPUT, DEGRADED, LATE, INCOMPLETE, APP_FAILED = 0, 2, 3, 4, 5, 6
INEXACT = UNCHECKED = LATE
# A busy machine stalls, and the verdict then says `late`. That is a true answer, so tests accept it.
FINISHED = (VALID, LATE)


class Command:
    """One invocation. Its output goes to files, so it can be read at any time and daemons can't block it."""

    def __init__(self, argv, stem, environment, stdin=""):
        self.argv = [str(word) for word in argv]
        self._out, self._err, given = (stem.with_suffix(suffix) for suffix in (".out", ".err", ".in"))
        given.write_text(stdin)
        with given.open() as source, self._out.open("w") as out, self._err.open("w") as err:
            self.process = subprocess.Popen(
                self.argv,
                stdin=source,
                stdout=out,
                stderr=err,
                cwd=stem.parent.parent,
                env=environment,
                start_new_session=True,
            )

    @property
    def stdout(self):
        return self._out.read_text(errors="replace")

    @property
    def stderr(self):
        return self._err.read_text(errors="replace")

    @property
    def output(self):
        return self.stdout + self.stderr

    @property
    def status(self):
        return self.process.poll()

    def json(self):
        return json.loads(self.stdout)

    def signal(self, number):
        """Signals its whole process group, as a terminal does."""
        os.killpg(self.process.pid, number)

    def wait(self, expect=None, timeout=180):
        """`expect` is an exit status, or several; None accepts any."""
        with contextlib.suppress(subprocess.TimeoutExpired):
            self.process.wait(timeout)
        assert self.status is not None, f"still running after {timeout} s: {self}"
        if expect is not None:
            assert self.status in ((expect,) if isinstance(expect, int) else expect), str(self)
        return self

    def __str__(self):
        return f"{' '.join(self.argv)} -> {self.status}\n{self.output[-3000:]}"


class Run(Command):
    """A `skein run` that is under way."""

    out: Path

    def result(self, expect=FINISHED, timeout=180):
        self.wait(expect, timeout)
        return Result(self.out)


class Skein:
    def __init__(self, folder):
        self.folder = folder
        self.environment = {**os.environ, "XDG_DATA_HOME": str(folder / "data")}
        self.prefix = []  # Put before each command, to run it in other namespaces.
        self.run_options = []  # For each run that start_run() starts.
        self._numbers = itertools.count()
        (folder / "commands").mkdir()

    def __call__(self, *arguments, expect=VALID, timeout=180, stdin=""):
        """skein("runs") runs a subcommand to its end, and checks its exit status."""
        return self.start(*arguments, stdin=stdin).wait(expect, timeout)

    def start(self, *arguments, stdin=""):
        if arguments[0] == "sweep":  # It watches the scenario's folder, where the tests keep files too.
            arguments += ("--ignore", "commands", "--ignore", "disk-*.synced")
        return self.spawn([*self.prefix, PROGRAM, *arguments], arguments[0].strip("-"), stdin=stdin)

    def spawn(self, argv, label, stdin="", kind=Command):
        """Starts any program, as one of this test's processes."""
        return kind(argv, self.folder / "commands" / self.new_name(label), self.environment, stdin)

    def write(self, scenario):
        """Takes a dictionary, TOML text or a path, and returns the path of a scenario file."""
        if isinstance(scenario, Path):
            return scenario
        path = self.folder / f"{self.new_name('scenario')}.toml"
        path.write_text(scenario if isinstance(scenario, str) else to_toml(scenario))
        return path

    def start_run(self, scenario, *options):
        out = self.folder / self.new_name("result")
        argv = [*self.prefix, PROGRAM, "run", self.write(scenario), "--out", out, *self.run_options, *options]
        run = self.spawn(argv, "run", kind=Run)
        run.out = out
        return run

    def run(self, scenario, *options, expect=FINISHED, timeout=180):
        """skein.run(scenario(), "--hosts", 3) returns the Result."""
        return self.start_run(scenario, *options).result(expect, timeout)

    def wait_for_run_time(self, run, seconds, *options):
        """Returns `status --json` once the run has reached that run time."""

        def reached():
            assert run.status is None, f"the run ended before {seconds} s: {run}"
            status = self("status", "--json", *options, expect=None)
            summary = status.json() if status.stdout.startswith("{") else {}
            return summary if summary.get("time_ns", -1) >= seconds * 1e9 else None

        return wait_until(reached, f"run time {seconds} s")

    def new_name(self, label):
        return f"{next(self._numbers):03}-{label}"

    def processes(self):
        """Ids of the live processes that this test started: they inherit its store's path."""
        mark = f"XDG_DATA_HOME={self.environment['XDG_DATA_HOME']}".encode()
        found = []
        # A glob for the file itself raises if a process ends just then.
        for process in Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError):
                if mark in (process / "environ").read_bytes().split(b"\0"):
                    found.append(int(process.name))
        return found

    def kill_leftovers(self):
        for pid in self.processes():
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, signal.SIGKILL)
