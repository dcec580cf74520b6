"""Without root, a sweep's run cannot change every file in the temporary folders that its user can."""

import tempfile
from pathlib import Path

import pytest
from marks import open_bug
from test_sweep_scratch import sweep


@open_bug("sweep-cannot-change-others-temporary-file")
@pytest.mark.parametrize("any_user", ["nobody"], indirect=True)
def test_a_run_may_change_another_users_file_in_a_temporary_folder(any_user):
    with tempfile.TemporaryDirectory(dir="/var/tmp") as folder:
        Path(folder).chmod(0o777)
        old = Path(folder, "old")
        old.write_text("old\n")
        old.chmod(0o666)
        [apps] = sweep(any_user, f"echo new >{old}; cat {old}", seeds="1")
    assert (apps / "app.out").read_text() == "new\n", (apps / "app.err").read_text()
