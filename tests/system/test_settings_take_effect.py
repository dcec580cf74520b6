"""Settings reach what they are for, in every arm."""

import re
import tomllib

import pytest
from support.offline import world
from support.program import BAD_INPUT, REPOSITORY


def test_every_key_of_the_manual_is_in_the_table_of_settings():
    def keys(value):
        if isinstance(value, dict):
            return set(value).union(*map(keys, value.values()))
        return set().union(*map(keys, value)) if isinstance(value, list) else set()

    tested = keys(tomllib.loads((REPOSITORY / "tests/data/every-setting.toml").read_text())["scenarios"])
    pages = ("scenario", "routing", "several-links", "users")
    manual = "".join((REPOSITORY / f"docs/{page}.md").read_text() for page in pages)
    tables = re.findall(r"^\| key.*\| (?:default|holds) \|.*\n((?:\|.*\n)+)", manual, re.M)
    cells = re.findall(r"^\|(.*?)\|", "".join(tables), re.M)
    listed = set(re.findall(r"\w+", " ".join(re.findall(r"`(.*?)`", " ".join(cells)))))
    assert len(listed) > 100 and listed - tested == {"arms"}


@pytest.mark.parametrize(
    "mistake, cause",
    [
        ({"events": [{"at": "0 s", "node": "s/99/0", "down": True}]}, "s/99/0"),
        ({"endpoints": {"a": {"host": "h7"}}}, "h7"),
    ],
)
def test_check_refuses_what_a_run_of_any_arm_would(skein, mistake, cause):
    file = skein.write(world() | {"arms": [{"name": "plain"}, {"name": "odd", "set": mistake}]})
    said = skein("check", file, "--hosts", 2, expect=BAD_INPUT).stderr
    assert 'arm "odd"' in said and cause in said


def test_a_controller_gets_variables_as_text(skein):
    value = """it's $(touch ran) `touch ran` "$5"; touch ran"""
    command = 'printf %s "${label}" >"${SKEIN_OUT}/label"; while read -r view; do echo {}; done'
    settings = world() | {
        "variables": {"label": value},
        "routing": {"controller": command, "period": "100 ms"},
    }
    first = skein.run(settings, "--offline")
    for result in (first, skein.run(first.folder / "scenario.toml", "--offline")):
        assert (result.folder / "apps/controller/label").read_text() == value
    assert list(skein.folder.rglob("ran")) == []
