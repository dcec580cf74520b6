"""Fixtures for tests that drive the built program as a user would. support/ holds the helpers."""

import os
import shutil
import tempfile
from pathlib import Path

import pytest
from support import program
from support.browser import Browser
from support.cluster import LocalCluster
from support.cores import pytest_runtest_protocol  # noqa: F401
from support.durations import pytest_collection_modifyitems, pytest_terminal_summary  # noqa: F401
from support.machines import Machines
from support.program import Skein
from support.skips import pytest_runtest_makereport  # noqa: F401

NOBODY = 65534


def pytest_addoption(parser):
    parser.addoption("--note-durations", action="store_true", help="write the slow tests to durations.txt")
    parser.addoption("--repeat", type=int, default=1, help="run each test this many times")


def pytest_generate_tests(metafunc):
    if metafunc.config.option.repeat > 1:
        metafunc.fixturenames.append("_repeat")
        metafunc.parametrize("_repeat", range(metafunc.config.option.repeat))


@pytest.fixture
def skein(request, tmp_path):
    """The program, with a working folder and a store of this test's own."""
    own = Skein(tmp_path)
    # A crowded machine can starve any host, which then rightly gives its satellites away.
    if request.node.get_closest_marker("no_moves"):
        own.run_options = ["--no-moves"]
    yield own
    own.kill_leftovers()


@pytest.fixture(params=["caller", "nobody"])
def any_user(request, skein, monkeypatch):
    """Root needs no user namespace, so when root runs the tests they run as an ordinary user too."""
    if request.param == "caller":
        yield skein
        return
    if os.geteuid() != 0:
        pytest.skip("only root can become another user")
    with tempfile.TemporaryDirectory() as name:
        os.chown(name, NOBODY, NOBODY)
        monkeypatch.setattr(program, "PROGRAM", Path(shutil.copy(program.PROGRAM, name)))
        nobody = Skein(Path(name))
        nobody.environment["HOME"] = name
        nobody.prefix = ["setpriv", f"--reuid={NOBODY}", f"--regid={NOBODY}", "--clear-groups"]
        yield nobody
        nobody.kill_leftovers()


@pytest.fixture
def local_cluster(skein):
    """local_cluster(3) starts three hosts with `skein cluster up`."""
    return lambda hosts: LocalCluster(skein, hosts)


@pytest.fixture
def machines(skein):
    """machines(3) lays out three hosts on a network that can be cut. None is started."""
    return lambda hosts: Machines(skein, hosts)


@pytest.fixture
def browser(tmp_path):
    browser = Browser(tmp_path / "downloads")
    yield browser
    browser.driver.quit()


@pytest.fixture
def shared():
    """The folder of reference data that is too large to ship."""
    if "SKEIN_SHARED" not in os.environ:
        pytest.skip("SKEIN_SHARED is not set")
    return Path(os.environ["SKEIN_SHARED"])
