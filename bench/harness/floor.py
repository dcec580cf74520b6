"""How far a cluster's hosts trail the clock with no real packets or records, by `skein doctor --order`."""

import json
import subprocess
import tempfile
from pathlib import Path
from typing import Any

from harness.settings import Settings
from harness.table import percent
from harness.trial import Trial, environment

COLUMNS = "hosts", "stolen cores", "floor: 1 ms, 7 ms"

Rehearsal = dict[str, Any]


def measure(settings: Settings, file: Path, *options: str) -> list[Rehearsal]:
    """By the first program that has the test, so that an older one's runs get a floor too."""
    for program in settings.programs:
        command = [str(program), "doctor", str(file), "--order", "--json", *settings.of(program).placement()]
        command += [word for override in settings.overrides for word in ("--set", override)]
        with tempfile.TemporaryDirectory(dir=settings.out) as store:
            done = subprocess.run([*command, *options], env=environment(Path(store)), capture_output=True)
        if done.stdout:
            return list((json.loads(done.stdout)["order"] or {}).get("tests", []))
    return []


def cells(trial: Trial, tests: list[Rehearsal]) -> tuple[object, ...]:
    hosts = trial.summary["hosts"]
    stolen = [
        (host["waits"]["stolen_ns"] / max(1, host["waits"]["span_ns"]), host["name"])
        for host in hosts
        if host.get("waits")
    ]
    floor = "-"
    if tests:
        names = [host["name"] for host in hosts]
        test = next((each for each in tests if [host["name"] for host in each["hosts"]] == names), tests[0])
        floor = ", ".join(percent(test[key], 1, 1) for key in ("over_1ms", "over_7ms"))
        stolen = stolen or [(host["stolen_cores"], f"{host['name']}, before") for host in test["hosts"]]
    return len(hosts), "{:.2f} ({})".format(*max(stolen)) if stolen else "-", floor
