"""The benchmark's scenarios give the digests that they were first given, however they are run.

A digest covers all packets' fates and times. Only a change to the model, listed in the changelog, may
move one.
"""

from pathlib import Path

import pytest
from harness import scenario, scenario_files
from support.program import BAD_INPUT, VALID

pytestmark = pytest.mark.busy

# For Halyard and files in bench/scenarios: the digests of FULL and of TENTH.
PINNED = {
    "halyard": ("54b80e697bfe85f4", "6e8768eaed6f0017"),
    "close-planes": ("19bc4cefee77efbd", "4c7501c33697953e"),
    "varying-link": ("a65f780a0d865c8f", "4a1b511b398b92dc"),
    "busy-cells": ("be115d5e6d91dc33", "27ad92a7ffe646bf"),
}
# A slot starts every 1.5 s.
FULL = ("--set", "duration=2 s")
TENTH = ("--set", "duration=3200 ms", "--scale", 0.1)


@pytest.fixture(params=PINNED)
def name(request):
    return request.param


def digest(skein, name, *options):
    whole = scenario.load(scenario.HALYARD)
    if name != "halyard":
        whole = scenario.vary(whole, scenario.load(scenario_files.FOLDER / f"{name}.toml"))
    file = scenario.write(whole, skein.folder / f"{name}.toml")
    summary = skein.run(file, "--offline", *options, expect=VALID).summary
    assert summary["pool"]["leaked"] == summary["releases"]["out_of_order"] == 0
    return summary["synthetic"]["digest"]


def instruction_sets(skein):
    """The best first, as the refusal of another lists them."""
    skein.environment["SKEIN_INSTRUCTION_SET"] = "abacus"
    refusal = skein("runs", expect=BAD_INPUT).stderr
    assert 'SKEIN_INSTRUCTION_SET is "abacus"' in refusal
    return refusal.rpartition(": ")[2].strip().split(", ")


def test_at_full_load(skein, name):
    assert digest(skein, name, *FULL) == PINNED[name][0]


@pytest.mark.parametrize("hosts, workers", [(2, 2), (5, 1)])
def test_on_several_hosts(skein, name, hosts, workers):
    assert digest(skein, name, *TENTH, "--hosts", hosts, "--workers", workers) == PINNED[name][1]


def test_with_every_instruction_set(skein, name):
    digests = {}
    for each in instruction_sets(skein):
        skein.environment["SKEIN_INSTRUCTION_SET"] = each
        digests[each] = digest(skein, name, *TENTH, "--hosts", 2 if each == "AVX2" else 1)
    assert digests == dict.fromkeys(digests, PINNED[name][1])


def test_the_instruction_sets_are_the_processors(skein):
    flags = Path("/proc/cpuinfo").read_text().split()
    names = instruction_sets(skein)
    assert ("AVX2" in names, "AVX3" in names) == ("avx2" in flags, "avx512vl" in flags)
    skein.environment["SKEIN_INSTRUCTION_SET"] = names[0].lower()
    skein("runs")
