"""Every number on the command line is decimal."""

import pytest
from support.program import BAD_INPUT
from support.scenario import scenario


def test_a_leading_zero_makes_no_number_octal(skein):
    preview = skein("check", skein.write(scenario()), "--hosts", "010", "--json").json()
    assert len(preview["needs"]) == 10
    file = skein.folder / "cluster.toml"
    skein("cluster", "init", file, "127.000.0.010:07400")
    assert "127.0.0.10" in file.read_text() and "7400" in file.read_text()


@pytest.mark.parametrize(
    "words, past_the_range",
    [
        (["run", "s.toml", "--hosts"], "065"),
        (["run", "s.toml", "--workers"], "065"),
        (["sweep", "s.toml", "--out", "o", "--hosts"], "065"),
        (["sweep", "s.toml", "--out", "o", "--jobs"], "0257"),
        (["cluster", "up", "--dir", "d", "--hosts"], "065"),
        (["explain", "last"], "-1"),
    ],
)
def test_each_whole_number_is_read_in_decimal_or_refused(skein, words, past_the_range):
    for text in (past_the_range, "0x2", "2.5"):
        assert "write a whole number" in skein(*words, text, expect=BAD_INPUT).stderr
