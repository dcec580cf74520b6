"""Runs a scenario, and acts on it meanwhile."""

from __future__ import annotations

import json
import os
import re
import subprocess
import threading
import time
import warnings
from collections.abc import Generator

from . import arguments
from .arguments import PathLike, Settings
from .command import Command, Json, SkeinError, SkeinWarning, failure, spawn
from .endpoint import Notice
from .result import Result

_STARTED = re.compile(r"run (\S+) has started\n")
_POLL_S = 0.1
# The API answers only on its endpoint. This runs there, on a host that may not have this package.
_RELAY = """import os, signal, urllib.request
signal.signal(signal.SIGINT, lambda *_: os._exit(0))
for line in urllib.request.urlopen(os.environ["SKEIN_API"] + "/notices"):
    os.write(1, line)"""


class Run:
    """A run that start() has begun. Leaving a `with` block stops it, unless it has ended."""

    def __init__(self, scenario: PathLike, options: Settings, progress: bool) -> None:
        self.id = ""
        self._cluster = options.get("cluster")
        self._has_told = False  # How the run ended.
        self._is_being_checked = False  # So it has ended, and an interrupt would leave it unchecked.
        self._has_news = threading.Event()
        words = ["run", os.path.abspath(scenario), "--json", *arguments.options(options)]
        self._command = Command(words, progress, self._hear)
        try:
            self._has_news.wait()
        except KeyboardInterrupt:
            self.__exit__(KeyboardInterrupt)
            raise
        if not self.id:  # It failed, or was over before it was seen to run.
            self.id = self._command.answer()["run"]

    def _hear(self, line: str) -> None:
        if started := _STARTED.fullmatch(line):
            self.id = started[1]
        self._is_being_checked |= line.startswith("checking run ")
        if started or not line:
            self._has_news.set()

    def __enter__(self) -> Run:
        return self

    def __exit__(self, raised: type[BaseException] | None, *rest: object) -> None:
        if raised is not None or not self._is_being_checked:
            self._command.interrupt()
        self._command.wait()
        if raised is None and not self._has_told:
            self._result()

    def _words(self, command: str, *more: str) -> list[str]:
        return [command, *arguments.options({"run": self.id, "cluster": self._cluster}), *more]

    def status(self) -> Json:
        """The summary so far, as `skein status --json` prints it."""
        return Command(self._words("status", "--json")).answer()

    def wait_until(self, seconds: float) -> Json:
        """Returns the status once run time has reached `seconds`. Raises SkeinError if the run ends first."""
        while (status := self.status()).get("time_ns", -1) < seconds * 1e9:
            if status["running"] is False:
                raise SkeinError(f"run {self.id} ended before it was seen to reach {seconds} s")
            time.sleep(_POLL_S)
        return status

    def event(self, **keys: object) -> Json:
        """Such as event(node="home", down=True, for_="2 s"). Returns `at_ns` and `at_unix_ns`."""
        settings = {key.removesuffix("_"): value for key, value in keys.items()}
        return Command(self._words("event", "--json", *arguments.assignments(settings))).answer()

    def exec(self, endpoint: str, *command: str) -> subprocess.CompletedProcess[str]:
        """Runs a program on an endpoint, with no shell, and returns its status and output."""
        with spawn(self._words("exec", endpoint, "--", *command)) as process:
            stdout, stderr = process.communicate()
        return subprocess.CompletedProcess(command, process.returncode, stdout, stderr)

    def notices(self, endpoint: str) -> Generator[Notice, None, None]:
        """The endpoint's notices as they are sent, from the first next() until the run ends."""
        with spawn(self._words("exec", endpoint, "--", "python3", "-I", "-c", _RELAY)) as relay:
            assert relay.stdout is not None and relay.stderr is not None
            try:
                yield from map(json.loads, relay.stdout)
                complaint = relay.stderr.read()
                if 0 < relay.wait() < 128:  # The run's end may kill it.
                    raise failure(complaint, relay.returncode)
            finally:
                relay.kill()

    def stop(self) -> Result:
        """Ends the run now, without lowering its verdict."""
        if not self._is_being_checked:
            self._command.interrupt()
        return self._result()

    def wait(self) -> Result:
        return self._result()

    def _result(self) -> Result:
        self._has_told = True
        summary = self._command.answer()
        if "verdict" not in summary:
            raise self._command.failure()
        if summary["exit_status"] != 0:
            warnings.warn(_trouble(summary), SkeinWarning, stacklevel=3)
        return Result(summary["folder"], summary)


def _trouble(summary: Json) -> str:
    return "; ".join(
        [
            f"run {summary['run']} is {summary['verdict']}, with exit status {summary['exit_status']}",
            *summary["reasons"],
            *(f"{app['name']} failed" for app in summary["apps"] if app["failed"]),
            *(check["text"] for check in summary["checks"] if not check["passed"]),
        ]
    )


def start(
    scenario: PathLike,
    out: PathLike,
    *,
    set: Settings | None = None,
    progress: bool = False,
    **options: object,
) -> Run:
    """Returns once the run has begun. `options` are those of `skein run`, such as hosts=3."""
    return Run(scenario, {"out": os.path.abspath(out), "set": set, **options}, progress)


def run(
    scenario: PathLike,
    out: PathLike,
    *,
    set: Settings | None = None,
    progress: bool = False,
    **options: object,
) -> Result:
    """Runs a scenario to its end, and writes the result to `out`."""
    with start(scenario, out, set=set, progress=progress, **options) as running:
        return running._result()


def check(scenario: PathLike, *, set: Settings | None = None, **options: object) -> Json:
    """What `skein check --json` prints. Raises BadInput for a scenario that a run would refuse."""
    words = arguments.options({"set": set, **options})
    return Command(["check", os.path.abspath(scenario), "--json", *words]).answer()
