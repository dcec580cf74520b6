"""Promise 4: a scenario, and any result that a client was told is saved, survives."""

import json
from collections.abc import Iterator

from . import events
from .evidence import Evidence
from .record import Told

# Exit statuses that say the result is saved.
SAVED = (0, 3, 4, 6)


def _says_saved(told: Told) -> bool:
    return told.subcommand == "run" and (told.status in SAVED or "\nsaved: run " in told.stdout)


def _differences(first: Told, later: Told) -> list[str]:
    return sorted(
        name for name in first.files | later.files if first.files.get(name) != later.files.get(name)
    )


def _listings(evidence: Evidence) -> Iterator[str]:
    summary = evidence.result.summary
    for told in evidence.record.told:
        if told.subcommand != "runs" or not told.stdout.startswith("["):
            continue
        for row in json.loads(told.stdout):
            if (row["run"], row["state"]) == (summary["run"], "saved") and row["verdict"] != summary[
                "verdict"
            ]:
                yield f"the run was listed as saved and {row['verdict']}, but it is {summary['verdict']}"


def _bytes(evidence: Evidence) -> Iterator[str]:
    """A client that asks for what was saved must get the very bytes, or be told plainly that it cannot."""
    summary = evidence.result.summary
    fetches = [told for told in evidence.record.told if told.subcommand == "fetch"]
    for fetch in fetches:
        if "scenario.toml" not in fetch.files:
            yield f"the run could not be fetched: {fetch.stderr.strip()}"
    for run in evidence.record.told:
        if not _says_saved(run):
            continue
        if run.status in SAVED and "summary.json" not in run.files:
            yield f"the client exited {run.status} without a result"
        # If the download failed after "saved", the first fetch stands for it.
        copies = [told for told in (run, *fetches) if told.files]
        for copy in copies[1:]:
            if changed := _differences(copies[0], copy):
                yield f"a saved result came back with other bytes in {', '.join(changed)}"
    up = len(evidence.result.hosts) - len(evidence.result.lost_hosts)
    told_saved = any(map(_says_saved, evidence.record.told))
    if told_saved and summary["copies"] < min(3, max(up, min(2, len(evidence.result.hosts)))):
        yield f"the client was told that {summary['copies']} copies on {up} hosts are saved"


def check(evidence: Evidence) -> Iterator[str]:
    yield from _bytes(evidence)
    yield from _listings(evidence)
    yield from events.check(evidence)
