"""Data folders carry over to a new cluster file, on hosts that are started over ssh."""

import shutil

import pytest
from promises.result import file_digests
from support.network import Network
from support.program import FINISHED, PROGRAM
from support.scenario import scenario


class Lab:
    """Machines that `cluster up` reaches through a stand-in for ssh."""

    def __init__(self, skein, is_home_shared, shell="sh"):
        self.skein, self.network = skein, Network(skein, ["m0", "m1", "m2", "client"])
        skein.prefix = self.network.on("client")
        pids = {self.network.address(name): self.network.on(name)[2] for name in ("m0", "m1", "m2")}
        cases = "".join(f"{address}) pid={pid};;\n" for address, pid in pids.items())
        home = "home" if is_home_shared else "home-$1"
        self.ssh = skein.folder / "ssh"
        self.ssh.write_text(
            f"#!/bin/sh -e\nmkdir -p {home}\ncd {home}\ncase $1 in\n{cases}esac\n"
            f'exec nsenter --target "$pid" --net {shell} -c "$2"\n'
        )
        self.ssh.chmod(0o755)

    def start(self, file, machines, port=7420, expect=0):
        self.skein("cluster", "init", file, *(f"{self.network.address(name)}:{port}" for name in machines))
        return self.up(file, expect)

    def up(self, file, expect=0):
        return self.skein("cluster", "up", file, "--ssh", self.ssh, "--skein", PROGRAM, expect=expect)

    def save_a_run(self, file):
        return self.skein.run(scenario(duration="200 ms"), "--offline", "--cluster", file)

    def assert_has(self, file, result):
        out = self.skein.folder / self.skein.new_name("fetched")
        self.skein("fetch", result.summary["run"], "--out", out, "--cluster", file, expect=FINISHED)
        assert file_digests(out) == file_digests(result.folder)


@pytest.mark.parametrize(
    "machines, is_home_shared",
    [(["m0", "m1", "m2"], False), (["m2", "m1", "m0"], False), (["m2", "m0", "m1"], True)],
    ids=["same-names", "other-names", "shared-home"],
)
def test_over_ssh_results_carry_over_to_new_keys_and_back(skein, machines, is_home_shared):
    lab, folder = Lab(skein, is_home_shared), skein.folder / "lab"
    lab.start("lab/old.toml", ["m0", "m1"])
    result = lab.save_a_run("lab/old.toml")
    skein("cluster", "down", "lab/old.toml")
    old = folder.rename(skein.folder / "old")
    assert lab.start("lab/new.toml", machines).stderr.count("carries over") == 2
    lab.assert_has("lab/new.toml", result)
    skein("cluster", "down", "lab/new.toml")
    shutil.rmtree(folder)
    old.rename(folder)
    lab.up("lab/old.toml")
    lab.assert_has("lab/old.toml", result)


def test_over_ssh_results_follow_other_ports_once_the_old_keys_are_gone(skein):
    lab = Lab(skein, False)
    lab.start("lab/old.toml", ["m0"])
    result = lab.save_a_run("lab/old.toml")
    shutil.move(skein.folder / "lab", skein.folder / "kept")
    assert "already running" in lab.start("lab/new.toml", ["m0"], 7500, expect=1).stderr
    skein("cluster", "down", "kept/old.toml")
    lab.up("lab/new.toml")
    lab.assert_has("lab/new.toml", result)


@pytest.mark.parametrize("second", ["first/second.toml", "second/lab.toml"])
@pytest.mark.parametrize("is_first_down, port", [(True, 7420), (True, 7500), (False, 7500)])
def test_over_ssh_a_second_cluster_on_the_same_machines_keeps_to_itself(skein, second, is_first_down, port):
    lab = Lab(skein, False)
    lab.start("first/lab.toml", ["m0"])
    result = lab.save_a_run("first/lab.toml")
    if is_first_down:
        skein("cluster", "down", "first/lab.toml")
    assert "starts empty" in lab.start(second, ["m0"], port).stderr
    assert skein("runs", "--json", "--cluster", second).json() == []
    if port == 7420:
        skein("cluster", "down", second)
    lab.up("first/lab.toml")
    lab.assert_has("first/lab.toml", result)
    if port != 7420:
        assert skein("runs", "--json", "--cluster", second).json() == []


def remove_file_and_keys(skein, file):
    (skein.folder / file).unlink()
    shutil.rmtree((skein.folder / file).with_suffix(".keys"))


def retire_two_clusters(skein, lab):
    results = {}
    for file, port in ("lab/a.toml", 7420), ("lab/b.toml", 7500):
        lab.start(file, ["m0"], port)
        results[file] = lab.save_a_run(file)
        skein("cluster", "down", file)
    for file in results:
        remove_file_and_keys(skein, file)
    return results


@pytest.mark.parametrize("ports", [(7420, 7500), (7600, 7700)])
def test_over_ssh_two_clusters_with_new_keys_each_keep_their_own_results(skein, ports):
    lab = Lab(skein, False)
    results = retire_two_clusters(skein, lab)
    for file, port in zip(results, ports):
        lab.start(file, ["m0"], port)
    for file, result in results.items():
        lab.assert_has(file, result)


def test_over_ssh_a_host_that_may_replace_either_of_two_is_refused(skein):
    lab = Lab(skein, False)
    results = retire_two_clusters(skein, lab)
    assert "Move the right one" in lab.start("lab/c.toml", ["m0"], 7600, expect=1).stderr
    lab.start("lab/a.toml", ["m0"], 7420)
    lab.assert_has("lab/a.toml", results["lab/a.toml"])


@pytest.mark.parametrize("machines", [["m0", "m1"], ["m1", "m0"]], ids=["other-names", "same-names"])
def test_over_ssh_results_stay_with_machines_that_trade_addresses(skein, machines):
    lab = Lab(skein, False)
    lab.start("lab/cluster.toml", ["m0", "m1"])
    result = lab.save_a_run("lab/cluster.toml")
    skein("cluster", "down", "lab/cluster.toml")
    remove_file_and_keys(skein, "lab/cluster.toml")
    first, second = (skein.folder / f"home-{lab.network.address(name)}" for name in ("m0", "m1"))
    aside = first.rename(skein.folder / "aside")
    second.rename(first)
    aside.rename(second)
    assert lab.start("lab/cluster.toml", machines).stderr.count("carries over") == 2
    lab.assert_has("lab/cluster.toml", result)


def test_over_ssh_another_user_starts_no_empty_twin(skein):
    lab = Lab(skein, False)
    lab.start("lab/cluster.toml", ["m0"])
    result = lab.save_a_run("lab/cluster.toml")
    skein("cluster", "down", "lab/cluster.toml")
    as_first_user = lab.ssh.read_text()
    lab.ssh.write_text(as_first_user.replace("home-", "other-"))
    assert "h0 has its runs in" in lab.up("lab/cluster.toml", expect=1).stderr
    lab.ssh.write_text(as_first_user)
    lab.up("lab/cluster.toml")
    lab.assert_has("lab/cluster.toml", result)


def test_over_ssh_another_user_with_new_keys_starts_no_empty_twin(skein):
    lab = Lab(skein, False)
    lab.start("lab/cluster.toml", ["m0"])
    result = lab.save_a_run("lab/cluster.toml")
    skein("cluster", "down", "lab/cluster.toml")
    remove_file_and_keys(skein, "lab/cluster.toml")
    as_first_user = lab.ssh.read_text()
    lab.ssh.write_text(as_first_user.replace("home-", "other-"))
    assert "h0 has its runs in" in lab.start("lab/cluster.toml", ["m0"], expect=1).stderr
    lab.ssh.write_text(as_first_user)
    lab.up("lab/cluster.toml")
    lab.assert_has("lab/cluster.toml", result)


@pytest.mark.parametrize("shell", ["sh", "tcsh"])
def test_over_ssh_any_login_shell_starts_a_host(skein, shell):
    lab = Lab(skein, False, shell)
    file = "lab/it's a!lab.toml"
    skein.environment["TMPDIR"] = str(skein.folder / "missing")
    lab.start(file, ["m0"])
    lab.assert_has(file, lab.save_a_run(file))


def test_over_ssh_an_edit_that_sends_hosts_to_each_others_machines_is_refused(skein):
    lab = Lab(skein, False)
    lab.start("lab/cluster.toml", ["m0", "m1"])
    result = lab.save_a_run("lab/cluster.toml")
    skein("cluster", "down", "lab/cluster.toml")
    file, first, second = skein.folder / "lab/cluster.toml", *map(lab.network.address, ("m0", "m1"))
    for name in "h0", "h1":  # Earlier releases left no notes, and a real machine cannot see another's home.
        (skein.folder / f"lab/cluster.keys/{name}.data").unlink()
    right = file.read_text()
    file.write_text(second.join(piece.replace(second, first) for piece in right.split(first)))
    assert "would start empty on a machine that has the runs of" in lab.up(file, expect=1).stderr
    file.write_text(right)
    lab.up(file)
    lab.assert_has(file, result)


def test_over_ssh_no_folder_is_left_behind_when_ports_shift(skein):
    lab = Lab(skein, False)
    machine = lab.network.address("m0")
    skein("cluster", "init", "lab/cluster.toml", f"{machine}:7420", f"{machine}:7421")
    lab.up("lab/cluster.toml")
    skein("cluster", "down", "lab/cluster.toml")
    remove_file_and_keys(skein, "lab/cluster.toml")
    skein("cluster", "init", "lab/cluster.toml", f"{machine}:7421", f"{machine}:7422")
    assert lab.up("lab/cluster.toml").stderr.count("carries over") == 2


def test_over_ssh_the_file_and_the_keys_may_be_links(skein):
    lab = Lab(skein, False)
    skein("cluster", "init", "lab/cluster.toml", lab.network.address("m0"))
    for name in "cluster.toml", "cluster.keys/h0.pem", "cluster.keys":
        path = skein.folder / "lab" / name
        path.symlink_to(path.rename(path.with_name(f"real-{path.name}")).name)
    lab.up("lab/cluster.toml")
    lab.assert_has("lab/cluster.toml", lab.save_a_run("lab/cluster.toml"))


def test_over_ssh_a_machines_only_folder_follows_a_new_name_and_port(skein):
    lab = Lab(skein, False)
    lab.start("lab/cluster.toml", ["m0"])
    result = lab.save_a_run("lab/cluster.toml")
    skein("cluster", "down", "lab/cluster.toml")
    remove_file_and_keys(skein, "lab/cluster.toml")
    skein("cluster", "init", "lab/cluster.toml", f"other={lab.network.address('m0')}:7500")
    lab.up("lab/cluster.toml")
    lab.assert_has("lab/cluster.toml", result)


def test_over_ssh_results_carry_over_to_new_keys_in_a_folder_that_was_renamed(skein):
    lab = Lab(skein, False)
    lab.start("lab/cluster.toml", ["m0"])
    result = lab.save_a_run("lab/cluster.toml")
    skein("cluster", "down", "lab/cluster.toml")
    (skein.folder / "lab").rename(skein.folder / "study")
    remove_file_and_keys(skein, "study/cluster.toml")
    lab.start("study/cluster.toml", ["m0"])
    lab.assert_has("study/cluster.toml", result)


@pytest.mark.parametrize("case", ["copied folder", "keys in a subfolder", "keys moved since"])
def test_over_ssh_a_second_cluster_is_told_from_the_first_wherever_its_keys_are(skein, case):
    lab, folder = Lab(skein, False), skein.folder / "lab"
    first, second = folder / "cluster.toml", folder / "second.toml"
    lab.start(first, ["m0"])
    result = lab.save_a_run(first)
    skein("cluster", "down", first)
    if case == "copied folder":
        second = shutil.copytree(folder, skein.folder / "copy") / first.name
        remove_file_and_keys(skein, second)
        first = folder.rename(skein.folder / "study") / first.name
    else:
        (folder / "secrets").mkdir()
        shutil.move(folder / "cluster.keys", folder / "secrets")
        first.write_text(first.read_text().replace("cluster.keys", "secrets/cluster.keys"))
    if case == "keys in a subfolder":
        skein("cluster", "down", first)
    assert "starts empty" in lab.start(second, ["m0"], 7500).stderr
    lab.up(first)
    lab.assert_has(first, result)


def test_over_ssh_new_keys_with_data_elsewhere_start_no_empty_twin(skein):
    lab, file = Lab(skein, False), skein.folder / "lab/cluster.toml"
    lab.start(file, ["m0"])
    lab.save_a_run(file)
    skein("cluster", "down", file)
    remove_file_and_keys(skein, file)
    skein("cluster", "init", file, f"{lab.network.address('m0')}:7420")
    file.write_text(file.read_text().replace('data = "', f'data = "{skein.folder}/ssd/'))
    assert "h0 has its runs in" in lab.up(file, expect=1).stderr
