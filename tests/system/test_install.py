"""What a new user meets: the starter scenario, the demo, and an installed copy."""

import gzip
import shutil
import subprocess

import pytest
from support.program import BAD_INPUT, FINISHED, PROGRAM, REPOSITORY
from test_manual import links, resolves


def test_the_starter_scenario_runs(skein):
    skein("init")
    result = skein.run(skein.folder / "scenario.toml", "--set", "duration=3s")
    assert "bytes from" in result.app_output("ping")


def test_init_never_overwrites(skein):
    mine = skein.folder / "mine.toml"
    mine.write_text("# mine")
    assert "name another file" in skein("init", mine, expect=BAD_INPUT).stderr
    assert mine.read_text() == "# mine"


def test_a_results_scenario_runs_again_to_the_same_digest(skein):
    demo = REPOSITORY / "examples/demo/demo.toml"
    first = skein.run(demo, "--offline", "--scale", 0.3, "--set", "duration=6s", "--set", "seed=5")
    again = skein.run(first.folder / "scenario.toml", "--offline")
    assert first.summary["synthetic"]["delivered"] > 0
    assert again.summary["synthetic"] == first.summary["synthetic"]


def test_the_apparmor_profile_names_this_very_program(skein):
    program = skein.folder / "my [tools]*" / "skein"
    program.parent.mkdir()
    shutil.copy(PROGRAM, program)
    profile = skein.spawn([program, "doctor", "--apparmor-profile"], "doctor").wait(0).stdout
    assert rf'profile skein "{skein.folder}/my \[tools\]\*/skein" flags=(unconfined)' in profile
    assert "userns," in profile


@pytest.fixture
def prefix(tmp_path):
    if not (PROGRAM.parent / "cmake_install.cmake").exists():
        pytest.skip("SKEIN is not in a build folder")
    subprocess.run(["cmake", "--install", PROGRAM.parent, "--prefix", tmp_path / "prefix"], check=True)
    return tmp_path / "prefix"


def test_the_installed_manuals_links_resolve(prefix):
    pages = list(prefix.rglob("*.md"))
    assert pages and [link for page in pages for link in links(page) if not resolves(page, link)] == []


def test_the_installed_manual_links_within_itself_and_names_what_is_only_in_the_source(prefix):
    manual = prefix / "share/doc/skein"
    assert not (manual / "journal").exists()
    for source in [REPOSITORY / "README.md", *(REPOSITORY / "docs").glob("*.md")]:
        page = manual / source.relative_to(REPOSITORY)
        for link in links(source):
            path = (source.parent / link.partition("#")[0]).resolve().relative_to(REPOSITORY.resolve())
            expected = f"]({link})" if (manual / path).exists() else f"(`{path}` in the source)"
            assert expected in page.read_text(), page


def test_an_installed_copy_runs_the_demo_and_describes_itself(skein, prefix):
    program, share = prefix / "bin/skein", prefix / "share"
    demo = [program, "run", share / "skein/examples/demo/demo.toml", "--hosts", 3, "--out", "result"]
    skein.spawn(demo, "demo").wait(FINISHED)
    assert "receiver" in (skein.folder / "result/apps/download.out").read_text()
    assert (skein.folder / "result/report.html").exists()

    manual = gzip.decompress((share / "man/man1/skein.1.gz").read_bytes()).decode()
    assert ".SS skein cluster up" in manual and r"\-\-offline" in manual

    script = 'source "$0"; COMP_WORDS=("$@"); COMP_CWORD=$(($# - 1)); _skein "$1"; echo "${COMPREPLY[*]}"'
    shell = ["bash", "-c", script, share / "bash-completion/completions/skein", program]
    for typed, completed in {"cluster d": "down", "run a.toml --off": "--offline", "ini": "init"}.items():
        assert skein.spawn(shell + typed.split(), "complete").wait(0).stdout.strip() == completed
