"""Open bugs of sweeps: what they cannot tell from a command's words, or from a file's."""

import pytest
from marks import open_bug
from support.program import BAD_INPUT, FINISHED
from support.scenario import scenario


def sweep_of(skein, command):
    file = skein.write(scenario(duration="2 s", apps=[{"on": "london", "command": command}]))
    return "sweep", file, "--out", "study"


@open_bug("sweep-knows-only-english")
@pytest.mark.parametrize(
    "name, text, wrong",
    [
        ("q.txt", "rtt 10\nkeine Antwort\nrtt 30\n", ",rtt,,20\n"),
        ("q.csv", "flow,n\na,15\nb,30\nSumme,45\n", ",n,,30\n"),
    ],
)
def test_a_failure_or_a_total_in_other_words_is_not_averaged(skein, name, text, wrong):
    (skein.folder / name).write_text(text)
    skein(*sweep_of(skein, f"cp {name} $SKEIN_OUT"), expect=FINISHED)
    assert wrong not in (skein.folder / "study/sweep-values.csv").read_text()


@open_bug("sweep-misses-computed-name")
def test_a_change_to_a_file_whose_name_is_computed_is_refused(skein):
    sweep = sweep_of(skein, "cat in_$(expr 1 + 1)")
    (skein.folder / "in_2").write_text("old\n")
    skein(*sweep, expect=FINISHED)
    (skein.folder / "in_2").write_text("new\n")
    skein(*sweep, "--seeds", "1-2", expect=BAD_INPUT)
