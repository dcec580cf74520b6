"""The example that goes from a scenario to a figure in one script."""

import sys

from promises.result import Result
from support.program import FINISHED, PROGRAM, REPOSITORY


def test_the_call_fails_over_and_the_figure_is_drawn(skein):
    skein.environment |= {"PYTHONPATH": str(REPOSITORY / "python"), "SKEIN": str(PROGRAM)}
    script = skein.spawn(
        [sys.executable, REPOSITORY / "examples/failover/failover.py", "out"], "example"
    ).wait(0)
    assert script.stdout.count("in pauses") == 3
    assert (skein.folder / "out/failover.png").read_bytes().startswith(b"\x89PNG")

    result = Result(skein.folder / "out/result")
    assert {"stays.dish", "waits.dish"} <= {
        row["from"] for row in result.packets if row["detail"] == "obstructed"
    }
    reached = {row["to"] for row in result.packets if row["fate"] == "delivered"}
    assert {name for name in reached if name.endswith(".lte")} == {"waits.lte", "listens.lte"}
    assert result.summary["notices_read"] == ["listens.dish"]
    assert skein("replay", result.folder, "--json", expect=FINISHED).json()["identical"]
