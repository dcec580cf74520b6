"""Endpoints look like separate machines to programs that would skip the network between neighbours."""

import os
import re
import tempfile
from pathlib import Path

import pytest
from support.scenario import endpoint, scenario

NAMES = ["london", "new-york", "tokyo"]
IDENTITY = (
    "cat /etc/hostname /etc/machine-id /proc/sys/kernel/random/boot_id /sys/class/net/eth0/address; hostid"
)


def app(name, command, on="london"):
    return {"name": name, "on": on, "command": command}


def until(condition):
    return f"until {condition}; do sleep 0.02; done"


@pytest.mark.parametrize("hosts", [1, 3])
def test_each_endpoint_has_one_identity_of_its_own(any_user, hosts):
    bus = "! [ -e /var/lib/dbus/machine-id ] || cmp /var/lib/dbus/machine-id /etc/machine-id"
    apps = [app("first", IDENTITY, on=NAMES), app("second", f"{IDENTITY}; {bus}", on=NAMES)]
    settings = scenario(duration="2 s", endpoints=[endpoint(name) for name in NAMES], apps=apps)
    result = any_user.run(settings, "--hosts", hosts)
    seen = [result.app_output(f"first-{name}").split() for name in NAMES]
    assert seen == [result.app_output(f"second-{name}").split() for name in NAMES]
    host_names, machines, boots, addresses, host_ids = zip(*seen)
    assert list(host_names) == NAMES
    assert addresses == ("02:00:0a:00:00:01", "02:00:0a:00:00:02", "02:00:0a:00:00:03")
    assert all(re.fullmatch("[0-9a-f]{32}", machine) for machine in machines)
    assert len({*boots, Path("/proc/sys/kernel/random/boot_id").read_text().strip()}) == 4
    assert len(set(machines)) == len(set(host_ids)) == 3


def test_shared_memory_reaches_an_endpoints_own_programs_and_no_others(any_user):
    name = f"/dev/shm/skein-test-{os.getpid()}"
    look = f"ls /dev/shm | wc -l; ipcs -m | grep -c 4321; cat {name}"
    apps = [
        app("make", f"echo mine >{name}; ipcmk -M 4321; touch made"),
        app("same", f"{until('[ -e made ]')}; {look}"),
        app("other", f"{until('[ -e made ]')}; {look}; touch looked", on="new-york"),
    ]
    run = any_user.start_run(scenario(duration="60 s", apps=apps))
    any_user.wait_for_run_time(run, 0.1)
    guest = any_user("exec", "london", "--", "sh", "-c", f"{until('[ -e looked ]')}; {look}")
    assert not Path(name).exists()
    any_user("stop", expect=None)
    result = run.result(expect=None)
    assert guest.stdout == result.app_output("same") == "1\n1\nmine\n"
    assert result.app_output("other") == "0\n0\n"


def test_a_scenario_and_a_store_in_the_machines_shared_memory_stay_in_sight(skein):
    with tempfile.TemporaryDirectory(dir="/dev/shm") as own, tempfile.TemporaryDirectory(
        dir="/dev/shm"
    ) as store:
        skein.environment["XDG_DATA_HOME"] = store
        Path(own, "input").write_text("given\n")
        file = skein.write(
            scenario(duration="2 s", apps=[app("copy", f"cat input {own}/input >$SKEIN_OUT/x")])
        )
        Path(own, "s.toml").write_text(file.read_text())
        result = skein.run(Path(own, "s.toml"))
    assert (result.folder / "apps/copy/x").read_text() == "given\ngiven\n"


def test_an_application_may_start_a_container_with_its_own_proc(any_user):
    contain = "unshare --map-root-user --pid --fork --mount-proc readlink /proc/self"
    assert any_user.run(scenario(duration="2 s", apps=[app("pid", contain)])).app_output("pid") == "1\n"
