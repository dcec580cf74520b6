"""What a run would refuse is refused before anything starts, with the line of the user's own file."""

import re
import pytest
from support.program import BAD_INPUT
from support.scenario import scenario

SKY = """duration = "2 s"
shells = [{ name = "s", altitude = "550 km", inclination = 53, planes = 72, per_plane = 22 }]
endpoints = [{ name = "home", lat = 48, lon = 9 }]
"""
COMMANDS = {"check": (), "run": ("--offline",), "sweep": ("--offline", "--seeds", "1-2", "--out", "study")}


@pytest.mark.parametrize("command", COMMANDS)
@pytest.mark.parametrize(
    "event",
    ['node = "hone", down = true', 'link = ["s/0/0", "s/9/9"], down = true', 'group = "none", loss = "1%"'],
)
def test_an_impossible_event_is_refused_with_its_line(skein, command, event):
    file = skein.write(SKY + f'events = [{{ at = "1 s", {event} }}]\n')
    assert f"{file.name}:4:" in skein(command, file, *COMMANDS[command], expect=BAD_INPUT).stderr


def test_a_sweep_checks_every_seeds_sky_before_it_starts(skein):
    drawn = SKY + 'time.offset = ["0 s", "95 min"]\n'
    above = skein("sky", skein.write(drawn), "home", "--set", "seed=1").stdout.splitlines()[2].split()[0]
    file = skein.write(drawn + f'events = [{{ at = "1 s", node = "home", handover_to = "{above}" }}]\n')
    skein("check", file, "--set", "seed=1")
    refused = skein("sweep", file, "--offline", "--seeds", "1-3", "--out", "study", expect=BAD_INPUT)
    assert "with seed 2" in refused.stderr and f"{file.name}:5:" in refused.stderr
    assert not (skein.folder / "study").exists()


def options_of(skein, command):
    lines = skein(command, "--help").stdout.splitlines()
    return {line.split()[0] for line in lines if line.startswith("  --")}


def test_check_reads_a_table_of_packets(skein):
    file, table = skein.write(scenario()), skein.folder / "packets.csv"
    for to, status in (("new-york", 0), ("nowhere", BAD_INPUT)):
        table.write_text(f"from,to,sent_ns,bytes\nlondon,{to},1000,100\n")
        done = skein("check", file, "--offline", "--packets", table, expect=status)
    assert "nowhere" in done.stderr


def test_check_takes_runs_options(skein):
    assert "--offline" in options_of(skein, "run") and options_of(skein, "run") <= options_of(skein, "check")
    file = skein.write(scenario())
    skein("check", file, "--offline")
    assert (
        "live view" not in skein("check", file, "--sync", "exact", "--strict", "--out", "r", "--view").stderr
    )
    assert not (skein.folder / "r").exists()


@pytest.mark.parametrize(
    "options", [("--out", "taken"), ("--view-address", "here:there"), ("--offline", "--sync", "exact")]
)
def test_check_refuses_options_as_run_does(skein, options):
    (skein.folder / "taken").write_text("a file")
    file = skein.write(scenario(duration="1 s"))
    said = [skein(command, file, *options, expect=BAD_INPUT).stderr for command in ("check", "run")]
    assert said[0] == said[1]


def test_check_refuses_a_folder_that_cannot_be_made_and_leaves_none_behind(skein):
    (skein.folder / "taken").write_text("a file")
    (skein.folder / "empty").mkdir()
    file = skein.write(scenario(duration="1 s"))
    for out in "taken/result", "/proc/result", "new/" + "x" * 300:
        said = skein("check", file, "--out", out, expect=BAD_INPUT).stderr
        assert "cannot write to" in said
        assert said == skein("run", file, "--out", out, expect=BAD_INPUT).stderr
    skein("check", file, "--out", "empty/a/b/")
    assert list((skein.folder / "empty").iterdir()) == []


def test_check_does_not_touch_a_missing_folder_that_another_command_may_be_making(skein):
    skein.prefix = ["strace", "--follow-forks", "--output", "calls", "--trace", "mkdir,mkdirat,rmdir"]
    skein("check", skein.write(scenario(duration="1 s")), "--out", "results/day/one")
    assert not re.search(rf'"({skein.folder}/)?results', (skein.folder / "calls").read_text())
