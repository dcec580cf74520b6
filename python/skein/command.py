"""Runs the skein command."""

import collections
import json
import os
import signal
import subprocess
import sys
import tempfile
import threading
from collections.abc import Callable, Sequence
from typing import Any

Json = dict[str, Any]

_BAD_INPUT = 2
_LINES_KEPT = 20


class SkeinError(RuntimeError):
    """The command gave no answer. The message is the end of what it printed."""

    def __init__(self, message: str, exit_status: int | None = None) -> None:
        super().__init__(message)
        self.exit_status = exit_status


class BadInput(SkeinError):
    """A scenario, a setting or an option was refused."""


class SkeinWarning(UserWarning):
    """A run, a sweep or a replay has its result, but its exit status was not 0."""


def failure(message: str, exit_status: int) -> SkeinError:
    kind = BadInput if exit_status == _BAD_INPUT else SkeinError
    return kind(message.strip() or f"skein ended with status {exit_status}", exit_status)


def spawn(words: Sequence[str], stdout: int = subprocess.PIPE) -> "subprocess.Popen[str]":
    program = os.environ.get("SKEIN") or "skein"
    try:
        return subprocess.Popen(
            [program, *words],
            stdin=subprocess.DEVNULL,
            stdout=stdout,
            stderr=subprocess.PIPE,
            encoding="utf-8",
            errors="replace",
        )
    except FileNotFoundError:
        raise SkeinError(f"there is no program {program}; put skein on PATH, or its path in SKEIN") from None


class Command:
    """One invocation. Its output is always taken, so it never waits for the caller."""

    def __init__(
        self, words: Sequence[str], progress: bool = False, hear: Callable[[str], None] = lambda line: None
    ) -> None:
        """Another thread calls `hear` with each line of standard error, and then with an empty one."""
        self._output = tempfile.TemporaryFile()
        self._process = spawn(words, self._output.fileno())
        self._last_lines: collections.deque[str] = collections.deque(maxlen=_LINES_KEPT)
        self._listener = threading.Thread(target=self._listen, args=(progress, hear), daemon=True)
        self._listener.start()
        self._is_interrupted = False
        self.stdout = ""

    def _listen(self, progress: bool, hear: Callable[[str], None]) -> None:
        assert self._process.stderr is not None
        try:
            for line in self._process.stderr:
                self._last_lines.append(line)
                hear(line)
                if progress:
                    sys.stderr.write(line)
        finally:
            self._process.stderr.close()
            hear("")

    def interrupt(self) -> None:
        """Only the first call signals it, since a second SIGTERM would end it unsaved."""
        if not self._is_interrupted:
            self._is_interrupted = True
            self._process.send_signal(signal.SIGTERM)

    def wait(self) -> int:
        """Returns its exit status. A KeyboardInterrupt first lets it save what it has."""
        try:
            status = self._process.wait()
        except KeyboardInterrupt:
            self.interrupt()
            self._process.wait()
            raise
        self._listener.join()
        if not self._output.closed:
            with self._output as output:
                output.seek(0)
                self.stdout = output.read().decode(errors="replace")
        return status

    def failure(self) -> SkeinError:
        status = self.wait()
        return failure("".join(self._last_lines), status)

    def answer(self) -> Json:
        """What it printed for --json, whatever its exit status."""
        self.wait()
        try:
            answer: Json = json.loads(self.stdout)
        except ValueError:
            raise self.failure() from None
        return answer
