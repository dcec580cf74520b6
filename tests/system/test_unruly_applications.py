"""What an application does in its endpoint cannot harm its host, and its secrets stay its user's."""

import contextlib
from pathlib import Path

import pytest
from support.scenario import scenario
from support.waiting import wait_until


@pytest.mark.parametrize("number", [7, 1002, 2_000_000_000])
def test_an_interface_put_into_the_hub_is_not_taken_for_an_endpoint(any_user, number):
    # Process 1 is in the hub, where endpoints' interfaces are numbered from 1000.
    command = f"""set -e; PATH=$PATH:/usr/sbin
        ip link add far index {number} up netns 1 type veth peer name near
        ip address add 192.168.9.1/24 dev near
        ip link set near up
        ping -c 3 -i 0.2 -W 0.1 192.168.9.2 || touch sent"""
    run = any_user.start_run(scenario(duration="600 s", apps=[{"on": "london", "command": command}]))
    wait_until(lambda: (any_user.folder / "sent").exists() or run.status is not None, "the frames")
    any_user("stop")
    assert run.result().summary["real"]["offered"] == 0


def command_lines():
    for file in (process / "cmdline" for process in Path("/proc").glob("[0-9]*")):
        with contextlib.suppress(OSError):
            yield file.read_bytes().decode(errors="replace")


def test_env_and_variables_are_on_no_command_line(skein):
    seen = skein.folder / "seen"
    own = {"TOKEN": "made-up 'token' $HOME", "https_proxy": "made-up-proxy", "IFS": "made-up"}
    app = {"on": "london", "env": own, "command": "env > draft; mv draft seen; sleep 600; echo still-a-shell"}
    run = skein.start_run(scenario(duration="600 s", variables={"PASSWORD": "made-up-password"}, apps=[app]))
    wait_until(seen.exists, "the application")
    shells = [line for line in command_lines() if "$SKEIN_COMMAND" in line]
    assert shells and not [line for line in shells if "made-up" in line]
    values = {line for line in seen.read_text().splitlines() if "made-up" in line}
    assert values == {f"{name}={value}" for name, value in {**own, "PASSWORD": "made-up-password"}.items()}
    skein("stop")
    run.result()
