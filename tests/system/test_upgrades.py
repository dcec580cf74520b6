"""What a new version, or another user, does to results that are already there."""

import subprocess

import pytest
from support import program
from support.scenario import SHELL, endpoint, scenario


def test_a_version_stands_for_one_model(skein):
    """When the model moves this digest, give the new one a new version."""
    digests = {
        "0.3.0": "0dc4066b77f2e334",
        "0.3.1": "029cad165d867bc2",
        "0.4.0": "9a4f9dac29fa675d",
        "0.4.1": "9a4f9dac29fa675d",
        "0.5.0": "9a4f9dac29fa675d",
        "0.5.1": "9a4f9dac29fa675d",
        "0.6.0": "9a4f9dac29fa675d",
        "0.6.1": "9a4f9dac29fa675d",
    }
    settings = {
        "duration": "2 s",
        "shells": [SHELL],
        "gateways": [{"name": "g", "city": "Paris"}],
        "endpoints": [endpoint("london")],
        "cells": [{"members": ["london"], "up_rate": "3 Mbit/s", "down_rate": "5 Mbit/s"}],
        "traffic": [{"cell": "london", "direction": "up", "busy": "150 %"}],
    }
    summary = skein.run(settings, "--offline").summary
    assert summary["synthetic"]["digest"] == digests[summary["version"]]


@pytest.mark.parametrize("any_user", ["nobody"], indirect=True)
def test_a_run_by_root_hides_no_other(any_user):
    file = any_user.write(scenario(duration="100 ms"))
    any_user("run", file, "--offline")
    any_user.spawn([program.PROGRAM, "run", file, "--offline"], "root").wait()
    assert "saved" in any_user("runs", expect=None).stdout


def test_scenarios_that_each_release_stored_give_the_paths_that_it_gave(skein):
    stored = skein.folder / "stored"
    stored.mkdir()
    subprocess.run(
        ["tar", "xf", program.REPOSITORY / "tests/data/stored-scenarios.tar.gz", "--no-same-owner"],
        cwd=stored,
        check=True,
    )
    samples = sorted(stored.iterdir())
    assert len(samples) == 73
    for sample in samples:
        path = skein("path", sample / "scenario.toml", "a", "b").stdout
        assert path == (sample / "path.csv").read_text(), sample.name
