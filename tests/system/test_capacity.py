"""`skein check` and `skein doctor`: what they predict and measure is compared with what is so."""

import json
import os
import shutil
from pathlib import Path

import pytest
from support.images import busybox, save_image
from support.network import needs_delay_line
from support.program import BAD_INPUT, REPOSITORY
from support.scenario import SHELL, background_load, endpoint, scenario
from support.waiting import wait_until

QUICK = ("--seconds", 0.3, "--json")


def one_core():
    return min(os.sched_getaffinity(0))


def check(skein, settings, *options):
    return skein("check", skein.write(settings), "--json", *options).json()


def note_speed(skein, hop_ns, memory_bytes=1e11, address="192.0.2.1", cores=8):
    """As if `skein doctor` had seen a machine at this address."""
    machine = dict(
        processor="p", cores=cores, memory_bytes=memory_bytes, hop_ns=hop_ns, network_bytes_per_s=1e9
    )
    (skein.folder / "data/skein").mkdir(parents=True, exist_ok=True)
    (skein.folder / "data/skein/hardware.json").write_text(json.dumps({address: machine}))


def test_check_previews_what_the_run_then_does(skein):
    settings = scenario(
        **background_load(50_000),
        duration="20 s",  # The preview is of the steady state, and queues take a while to fill.
        isl={"rate": "600 kbit/s", "queue": "20 ms"},
        gateways=[{"name": "g", "lat": 50, "lon": 0}],
        endpoints=[endpoint("london"), {"name": "server", "gateway": "g"}],
    )
    preview, summary = check(skein, settings), skein.run(settings, "--offline").summary
    traffic, synthetic = preview["traffic"], summary["synthetic"]
    assert preview["nodes"] == summary["nodes"]
    assert traffic["hops_per_s"] == pytest.approx(synthetic["hops"] / 20, rel=0.03)
    assert traffic["mean_delay_ns"] == pytest.approx(synthetic["mean_delay_ns"], rel=0.1)
    assert traffic["queue_full"] > 0.05
    assert traffic["queue_full"] == pytest.approx(synthetic["queue_full"] / synthetic["offered"], abs=0.02)
    assert preview["busiest_links"][0]["offered_bps"] > preview["busiest_links"][0]["rate_bps"]


MANY_GATEWAYS = [{"name": f"g{n}", "lat": n % 10 * 10 - 45, "lon": n * 3 - 180} for n in range(100)]
DEAR_IN_MEMORY = {
    "antennas": {
        "shells": [{**SHELL, "altitude": "20000 km"}],
        "gateways": MANY_GATEWAYS,
        "gateway": {"antennas": 100},
        "time": {"epoch": "2 ms"},
    },
    "queues that a short run cannot fill": {
        "terminals": background_load()["terminals"],
        "traffic": [{"from": "users", "to": "gateway", "rate": "1600 Mbit/s", "size": "100 B"}],
        "gateways": [{"name": "g", "lat": 40, "lon": 0}],
        "gateway": {"antennas": 1, "rate": "100 Mbit/s", "queue": "30 s"},
    },
    "one long queue under a fast sky": {
        "time": {"dilation": 150},
        "shells": [{**SHELL, "planes": 48, "per_plane": 48}],
        "terminals": [
            {"name": "u", "count": 14_000, "lat_range": [-55, 55]},
            {"name": "slow", "count": 1, "city": "London", "up_rate": "100 kbit/s", "queue": "20 s"},
        ],
        "traffic": [{"from": "slow", "to": "u", "rate": "10 Mbit/s"}],
    },
}


@pytest.mark.parametrize("name", DEAR_IN_MEMORY)
def test_check_foresees_the_runs_memory(skein, name):
    settings = scenario(**DEAR_IN_MEMORY[name], duration="500 ms", endpoints=[])
    # Offline, links past the run's end are built only when they are needed.
    options = () if "fast sky" in name else ("--offline",)
    needs = check(skein, settings, *options)["needs"][0]
    assert needs["memory_bytes"] > 200e6 and needs["memory_measured"]
    took = skein.run(settings, *options).summary["hosts"][0]["peak_rss_bytes"]
    assert needs["memory_bytes"] == pytest.approx(took, rel=0.2)


@pytest.mark.parametrize("hosts", [1, 2])
def test_check_holds_only_part_of_a_large_route_table(skein, hosts):
    settings = scenario(
        duration="1 min",  # Long enough for a second slot.
        shells=[{**SHELL, "planes": 200, "per_plane": 200}],
        terminals=[{"name": "u", "count": 60_000, "lat_range": [-55, 55]}],
        traffic=[{"from": "u", "to": "u", "rate": "100 Mbit/s"}],
    )
    run = skein.start_run(scenario(duration="10 min"))  # No rehearsal may disturb it.
    skein.wait_for_run_time(run, 0)
    skein.prefix = ["/usr/bin/time", "--format", "%M", "--output", "peak"]
    preview = check(skein, settings, "--hosts", hosts)
    assert not preview["needs"][0]["memory_measured"]
    assert preview["needs"][0]["memory_bytes"] > 2e9 / hosts  # Each has its own rows of the table.
    assert preview["traffic"]["no_link"] == 0 and preview["traffic"]["hops_per_packet"] > 50
    assert int((skein.folder / "peak").read_text()) * 1024 < 500e6
    skein("stop")
    run.wait()


def test_check_names_who_has_no_satellite(skein):
    settings = scenario(
        endpoints=[endpoint("london"), {"name": "pole", "lat": 89, "lon": 0}],
        terminals=[{"name": "arctic", "count": 10, "lat_range": [80, 85]}],
    )
    coverage = check(skein, settings)["coverage"]
    assert coverage == {"terminals": {"arctic": 0}, "endpoints": {"london": 1, "pole": 0}, "gateways": {}}
    assert "pole (never)" in skein("check", skein.write(settings)).stdout


def test_check_counts_and_names_objects_that_are_left_out(skein):
    header = "OBJECT_NAME,NORAD_CAT_ID,EPOCH,MEAN_MOTION,ECCENTRICITY,INCLINATION,RA_OF_ASC_NODE,"
    header += "ARG_OF_PERICENTER,MEAN_ANOMALY,BSTAR\n"
    row = "{},{},2026-01-01T00:00:00.000000,{},0.0001,53,0,0,{},0\n"
    rows = [row.format(f"LOW-{n}", 100 + n, 15.06, 18 * n) for n in range(20)]
    (skein.folder / "objects.csv").write_text(header + "".join(rows) + row.format("HIGH", 999, 2.0, 0))
    settings = 'shells = [{ name = "real", elements = "objects.csv" }]\ntime.start = 2026-01-01T00:00:00Z\n'
    preview = check(skein, settings)
    assert [(shell["satellites"], shell["planes"]) for shell in preview["shells"]] == [(20, 1)]
    assert [(each["name"], each["reason"]) for each in preview["left_out"]] == [("HIGH", "deep-space")]
    assert "1 deep-space: HIGH (999)" in skein("check", skein.write(settings)).stdout


def test_check_holds_no_host_names_against_a_scenario_until_hosts_are_given(skein):
    path = skein.write(scenario(endpoints=[endpoint("london", host="far")]))
    assert "ask for far" in skein("check", path).stderr


@pytest.mark.parametrize(
    "settings, options",
    [
        (scenario(shells=[{**SHELL, "altitude": 550}]), ()),
        (scenario(events=[{"at": "1 s", "node": "s/99/0", "down": True}]), ()),
        (scenario(endpoints=[endpoint("london", host="h2")]), ("--hosts", 2)),
        (scenario(**background_load(terminals=1)), ()),
        (scenario(), ("--cores", 1023)),
    ],
)
def test_check_refuses_what_a_run_refuses(skein, settings, options):
    path = skein.write(settings)
    reason = skein("check", path, *options, expect=BAD_INPUT).stderr.split(": ")[-1]
    assert reason in skein("run", path, *options, expect=BAD_INPUT).stderr


@pytest.mark.parametrize(
    "path", sorted(REPOSITORY.glob("examples/*/*.toml")), ids=lambda path: path.parent.name
)
def test_every_example_passes(skein, path):
    if path.name == "container.toml":  # Its first line has the user make this image.
        save_image(skein.folder / "busybox.tar", busybox(), Cmd=["sh"])
        path = shutil.copy(path, skein.folder)
    assert "is valid" in skein("check", path).stdout


def test_check_goes_by_what_doctor_noted_of_a_cluster(skein):
    cluster = skein.folder / "cluster.toml"
    skein("cluster", "init", cluster, "far=192.0.2.1:7420")  # Neither command connects to it.
    settings = scenario(**background_load(100_000))
    scales = []
    for hop_ns in (20, 40):
        note_speed(skein, hop_ns)
        scales.append(check(skein, settings, "--cluster", cluster)["fit"]["most_scale"])
    assert scales[0] == pytest.approx(2 * scales[1], rel=0.1)
    note_speed(skein, 20, memory_bytes=1e6)
    assert "memory" in check(skein, settings, "--cluster", cluster)["fit"]["problems"][0]


def test_a_run_that_will_not_fit_says_so_and_goes_ahead(skein):
    settings = scenario(**background_load(5_000_000), duration="100 ms", endpoints=[])
    fit = check(skein, settings, "--cores", one_core())["fit"]
    assert not fit["fits"] and 0 < fit["most_scale"] < 1
    run = skein.start_run(settings, "--cores", one_core())
    assert run.result().summary["synthetic"]["offered"] > 0
    assert "unlikely to fit" in run.stderr and "--scale" not in run.stderr

    light = skein.start_run(settings, "--cores", one_core(), "--scale", fit["most_scale"] / 2)
    light.result()
    assert "fit" not in light.stderr


@pytest.mark.parametrize("cores, noted_cores", [(3, 1), (1, 64)])
def test_a_clusters_warning_goes_by_the_cores_that_its_host_has(skein, machines, cores, noted_cores):
    own = sorted(os.sched_getaffinity(0))
    if len(own) < cores:
        pytest.skip("needs three cores")
    lab = machines(1).give_cores("h0", own[:cores])
    lab.start()
    settings = scenario(**background_load(2_500_000), duration="100 ms", endpoints=[])

    def note(hop_ns):
        note_speed(skein, hop_ns, address=lab.network.address("h0"), cores=noted_cores)
        return check(skein, settings, *lab.options)["needs"][0]

    assert note(20 / note(20)["forwarding_cores"])["workers"] == 2
    run = skein.start_run(settings, *lab.options)
    run.result()
    assert ("needs 2 workers and would have 1" in run.stderr) == (cores == 1)


HEAVY = scenario(**background_load(2_000_000, 20_000), duration="2 s", endpoints=[])


def keep_busy(skein, core):
    skein.spawn(["taskset", "--cpu-list", core, "sh", "-c", "while :; do :; done"], "spin")


def show_idle_cores(skein):
    """The cores' counters stand still, as those of idle ones do, while the machine has other work."""
    (skein.folder / "stat").write_text(Path("/proc/stat").read_text())
    (skein.folder / "loadavg").write_text("40.00 40.00 40.00 41/900 1\n")
    cover = 'mount --bind stat /proc/stat && mount --bind loadavg /proc/loadavg && exec "$@"'
    skein.prefix = ["unshare", "--map-root-user", "--mount", "sh", "-c", cover, "sh"]


def test_check_leaves_a_busy_core_alone(skein):
    keep_busy(skein, one_core())
    assert not check(skein, HEAVY, "--cores", one_core())["needs"][0]["measured"]


def time_heavy_load(skein):
    """With nothing kept from an earlier timing. Gives nothing if `check` did not time it."""
    shutil.rmtree(skein.folder / "data", ignore_errors=True)
    preview = check(skein, HEAVY, "--cores", one_core())
    return preview if preview["needs"][0]["measured"] else None


@pytest.mark.alone
def test_check_times_a_load_on_a_core_that_is_really_free(skein):
    wait_until(lambda: time_heavy_load(skein), "a timing")


@pytest.mark.alone
def test_work_that_begins_during_a_timing_leaves_its_speed_alone(skein):
    """By the wall clock, three hogs would leave a quarter of the speed."""
    show_idle_cores(skein)
    calm = time_heavy_load(skein)["fit"]["most_scale"]
    for _ in range(3):
        keep_busy(skein, one_core())
    assert 0.5 < time_heavy_load(skein)["fit"]["most_scale"] / calm < 2


@pytest.mark.alone
@pytest.mark.parametrize("is_disturbed", [False, True])
def test_check_times_a_load_that_may_not_fit_and_keeps_that_for_its_scenario(skein, is_disturbed):
    show_idle_cores(skein)
    if is_disturbed:
        keep_busy(skein, one_core())
    timed = check(skein, HEAVY, "--cores", one_core())
    assert timed["needs"][0]["measured"]
    light = ("--cores", one_core(), "--scale", 0.001)
    noted = check(skein, HEAVY, *light)
    assert noted["needs"][0]["measured"]
    assert noted["fit"]["most_scale"] == pytest.approx(timed["fit"]["most_scale"], rel=0.1)
    assert not check(skein, {**HEAVY, "name": "other"}, *light)["needs"][0]["measured"]


def test_check_says_when_fewer_machines_would_do(skein):
    cluster = skein.folder / "cluster.toml"
    skein("cluster", "init", cluster, *(f"192.0.2.{n}" for n in range(1, 5)))  # Nothing connects to them.
    note_speed(skein, 20)
    settings = scenario(**background_load(200_000))
    on_one = check(skein, settings, "--cluster", cluster, "--hosts", 1)["fit"]
    assert on_one["fewer_hosts"] is None

    def advice(share):
        return check(skein, settings, "--cluster", cluster, "--scale", on_one["most_scale"] * share)["fit"]

    assert advice(0.5)["fewer_hosts"] == 1
    assert advice(1.5)["fewer_hosts"] != 1
    assert (
        "only 4"
        in skein("check", skein.write(settings), "--cluster", cluster, "--hosts", 5, expect=BAD_INPUT).stderr
    )


def test_check_advises_a_lead_only_between_machines_that_have_room_for_it(skein):
    cluster = skein.folder / "cluster.toml"
    skein("cluster", "init", cluster, "192.0.2.1", "192.0.2.2")  # Nothing connects to them.
    note_speed(skein, 20)
    settings = scenario(apps=[{"on": "london", "command": "true"}], **background_load(200_000))

    def advises(hosts, share, **more):
        options = ("--cluster", cluster, "--hosts", hosts)
        scale = share * check(skein, settings, *options)["fit"]["most_scale"]
        return check(skein, {**settings, **more}, *options, "--scale", scale)["fit"]["advises_lead"]

    assert [advises(hosts, share) for hosts in (1, 2) for share in (0.3, 0.9)] == [False, False, True, False]
    assert not advises(2, 0.3, background={"lead": "1 s"})
    assert not advises(2, 0.3, record={"loads": True})


def crowd_of_endpoints(count):
    return [{"name": f"e{k}", "lat": 40 + k / 4, "lon": k} for k in range(count)]


def test_check_surveys_the_pairs_that_talk_first(skein):
    background = {"sample": 0.5, "pairs": [["e28", "e29"]]}
    settings = scenario(endpoints=crowd_of_endpoints(30), background=background, **background_load())
    talking = [(path["from"], path["to"]) for path in check(skein, settings)["paths"] if path["talks"]]
    assert talking == [("e28", "e29"), ("e29", "e28")]


def test_check_asks_for_the_pairs_if_it_has_guessed_them_and_finds_no_sample(skein):
    cluster = skein.folder / "cluster.toml"
    skein("cluster", "init", cluster, "192.0.2.1")  # Nothing connects to it.
    note_speed(skein, 20)
    settings = scenario(endpoints=crowd_of_endpoints(3), **background_load(200_000))
    settings["isl"] = {"rate": "200 Mbit/s"}
    settings["traffic"][0]["rate"] = "10 Tbit/s"
    assert "background.pairs" in check(skein, settings, "--cluster", cluster)["fit"]["remedy"]
    listed = settings | {"background": {"pairs": [["e0", "e1"]]}}
    assert "background.pairs" not in check(skein, listed, "--cluster", cluster)["fit"]["remedy"]


def test_check_foresees_the_exact_check_by_the_whole_load(skein):
    """The load is too light for `check` to time it, so all three go by the same speed."""
    note_speed(skein, 20)
    settings = scenario(duration="1 h", **background_load(50_000))
    exact, *others = (
        check(skein, settings | {"background": each}, "--workers", 1)["fit"]["exact_check_s"]
        for each in ({}, {"lead": "1 s"}, {"sample": 0.5, "pairs": []})
    )
    assert exact is None and others[0] > 1 and others[1] == pytest.approx(others[0], rel=0.2)


def test_a_run_advises_one_host_and_can_take_one_of_a_cluster(skein, local_cluster):
    settings, options = scenario(duration="1 s"), local_cluster(3).options
    sharded = skein.start_run(settings, *options)
    assert len(sharded.result().summary["hosts"]) == 3 and "--hosts 1 would do better" in sharded.stderr
    alone = skein.start_run(settings, *options, "--hosts", 1)
    summary = alone.result().summary
    assert (len(summary["hosts"]), summary["copies"]) == (1, 3) and "do better" not in alone.stderr


def test_doctor_measures_this_machine_and_check_goes_by_it(skein):
    (machine,) = skein("doctor", "--cores", one_core(), *QUICK).json()["machines"]
    assert machine["sandbox_trouble"] is None
    assert machine["workers"] == 1 and machine["hop_ns"] > 1
    assert [each["core"] for each in machine["polling"]["cores"]] == [one_core()]
    assert check(skein, scenario())["needs"][0]["measured"] == (not machine["disturbed"])


def test_doctor_reports_what_this_user_is_allowed(skein):
    skein.prefix = ["prlimit", "--nice=0", "unshare", "--map-current-user"]
    settings = skein("doctor", "--cores", one_core(), *QUICK).json()["machines"][0]["settings"]
    assert settings["nice"] == os.nice(0)
    assert (settings["kernel"], settings["cores"], settings["physical_cores"]) == (os.uname().release, 1, 1)
    assert settings["rmem_max"] == int(Path("/proc/sys/net/core/rmem_max").read_text())
    assert "reno" in settings["congestion_controls"]


def test_doctor_sees_a_core_that_is_shared(skein):
    keep_busy(skein, one_core())
    (machine,) = skein("doctor", "--cores", one_core(), *QUICK).json()["machines"]
    assert machine["polling"]["late"] > 0.05 and machine["disturbed"]
    assert not check(skein, scenario())["needs"][0]["measured"]


def test_doctor_says_when_namespaces_are_forbidden(skein):
    forbid = 'echo 0 > /proc/sys/user/max_net_namespaces && exec "$@"'
    skein.prefix = ["unshare", "--map-root-user", "sh", "-c", forbid, "sh"]
    assert (
        "applications cannot run" in skein("doctor", "--cores", one_core(), "--seconds", 0.1, expect=1).stdout
    )


@needs_delay_line
def test_doctor_measures_the_network_between_hosts(skein, machines):
    cluster = machines(2)
    cluster.network.delay(cluster.names, 0.01)
    cluster.start()
    report = skein("doctor", *cluster.options, "--cores", one_core(), *QUICK).json()
    assert [machine["hosts"] for machine in report["machines"]] == [["h0"], ["h1"]]
    assert [host["peers"][0]["name"] for host in report["network"]] == ["h1", "h0"]
    for host in report["network"]:
        (peer,) = host["peers"]
        assert peer["median_ns"] >= 20e6 and peer["clock_error_ns"] >= 10e6
        assert abs(peer["wall_clock_ahead_ns"]) <= peer["clock_error_ns"]
        assert host["send_bps"] > 0


@pytest.mark.alone
def test_doctor_names_a_host_that_does_not_answer(skein, local_cluster):
    cluster = local_cluster(3)
    with cluster.paused("h1"):
        text = skein("doctor", *cluster.options, "--cores", one_core(), "--seconds", 0.1, expect=1).stdout
    assert "h0, h2:" in text and "clocks" in text
    assert "h1" in text.split("trouble")[1]


def test_doctor_reports_though_it_cannot_keep_its_figures(skein):
    (skein.folder / "data").write_text("in the way")
    done = skein("doctor", "--seconds", 0.1)
    assert "timers" in done.stdout and "could not be kept" in done.stderr
