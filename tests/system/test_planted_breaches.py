"""The checker passes two real runs, and fails each once a breach of a promise is planted in its evidence."""

import copy
import dataclasses
import json
import sys

import pytest
from promises.check import find_breaches
from promises.evidence import MS, SECOND, Evidence
from promises.record import Told
from support.machines import Machines
from support.program import DEGRADED, FINISHED, REPOSITORY, Skein
from support.trial import Trial

# One worker makes the runs once.
pytestmark = [pytest.mark.faults, pytest.mark.xdist_group("planted")]


@pytest.fixture(scope="module")
def trials(tmp_path_factory):
    skein = Skein(tmp_path_factory.mktemp("planted"))
    skein.run_options = ["--no-moves"]
    try:
        cluster = Machines(skein, 3)
        clean = Trial(cluster, 2)
        clean.result = clean.finish(FINISHED)
        clean.fetch()
        clean.ask("runs", "--json")
        killed = Trial(cluster, 6).wait_for_traffic()
        killed.ask("event", "--json", "node=s/3/4", "down=true", expect=0)
        killed.kill(["h1"])
        killed.ask_status_at_deadline()
        killed.result = killed.finish(DEGRADED)
        yield {"clean": clean, "killed": killed}
    finally:
        skein.kill_leftovers()


@pytest.fixture(scope="module")
def honest(trials):
    return {name: trial.check(trial.result) for name, trial in trials.items()}


PLANTS = []


def plant(promise, words, run="clean"):
    def register(change):
        PLANTS.append(pytest.param(run, change, promise, words, id=change.__name__))

    return register


def a_trip(evidence):
    return evidence.trips[len(evidence.trips) // 4]


def told(evidence, subcommand):
    return next(each for each in evidence.record.told if each.subcommand == subcommand)


def move_to_separate_machines(evidence):
    for index, log in enumerate(evidence.probes.values()):
        offset = index * 1000 * SECOND
        log.clock += str(index)
        log.listening_from += offset
        log.listening_until += offset
        for sent in log.sent.values():
            sent.before, sent.after = sent.before + offset, sent.after + offset
        for received in log.received:
            received.at += offset


@plant("never early", "before it was due")
def a_row_is_released_early(evidence):
    a_trip(evidence).row["released_ns"] = a_trip(evidence).row["due_ns"] - 1


@plant("never early", "arrived 1 ns early")
def an_application_gets_a_packet_early(evidence):
    trip = a_trip(evidence)
    trip.received.at = trip.sent.before + trip.model_ns - 1


@plant("never early", "together arrived")
def packets_are_early_between_machines(evidence):
    for trip in evidence.trips:
        trip.received.at = trip.sent.before + trip.model_ns - MS // 10
    move_to_separate_machines(evidence)


@plant("never early", "faster than light")
def the_model_beats_light(evidence):
    row = a_trip(evidence).row
    row["propagation_ns"], row["wait_ns"] = MS, row["due_ns"] - row["sent_ns"] - MS


@plant("never early", "the summary counts")
def a_late_row_is_not_counted(evidence):
    min(evidence.trips, key=lambda trip: trip.row["released_ns"] - trip.row["due_ns"]).row["released_ns"] += (
        2 * MS
    )


@plant("never early", "not counted")
def lateness_is_hidden_from_the_rows(evidence):
    for trip in evidence.trips[::10]:
        trip.received.at += 2 * MS


@plant("never early", "not counted")
def a_few_late_packets_are_hidden_between_machines(evidence):
    for trip in sorted(evidence.trips, key=lambda trip: trip.row["released_ns"] - trip.row["due_ns"])[:3]:
        trip.received.at, trip.received.exact = trip.received.at + 3 * MS, True
    move_to_separate_machines(evidence)


@plant("never early", "its replay differs")
def an_exact_run_is_not_its_replay(evidence):
    evidence.record.told.append(Told(["replay"], 0, 0, 7, '{"identical": false}', ""))


@plant("never early", "late run exited 0")
def the_exit_status_hides_lateness(evidence):
    evidence.result.summary["verdict"], told(evidence, "run").status = "late", 0


@plant("never early", "has the blame None")
def a_usable_run_gives_no_cause(evidence):
    evidence.result.summary["verdict"], evidence.result.summary["blame"] = "usable", None


@plant("never early", "verdict is usable")
def a_long_stall_is_called_usable(evidence):
    summary = evidence.result.summary
    summary["verdict"], summary["releases"]["max_late_ns"] = "usable", 101_000_000


@plant("never early", "verdict is valid")
def a_late_run_is_called_valid(evidence):
    summary = evidence.result.summary
    summary["verdict"], summary["releases"]["late"] = "valid", summary["releases"]["total"] // 500


@plant("never early", "rows slipped, but")
def a_slip_is_not_counted(evidence):
    evidence.result.summary["real"]["slipped"] = 0
    a_trip(evidence).row["slip_ns"] = 1


@plant("never early", "called exact")
def a_disordered_run_is_called_exact(evidence):
    summary = evidence.result.summary
    summary["sync"], summary["releases"]["out_of_order"] = "loose", 1
    summary["exact"] = summary["repeatable"] = True


@plant("never early", "`exact` is True", run="killed")
def a_run_that_is_not_repeatable_is_called_exact(evidence):
    evidence.result.summary["exact"] = True


@plant("never early", "`exact` is True")
def a_sample_is_called_exact(evidence):
    evidence.result.summary.update(exact=True, repeatable=True, background={"sample": 0.5})


@plant("never early", "were to wait")
def exact_order_does_not_wait(evidence):
    summary = evidence.result.summary
    summary["sync"], summary["releases"]["out_of_order"] = "exact", 1
    summary["exact"] = summary["repeatable"] = False


@plant("nothing vanishes", "has no row")
def a_packet_vanishes_with_its_count(evidence):
    evidence.result.packets.remove(a_trip(evidence).row)
    for key in ("offered", "delivered"):
        evidence.result.summary["real"][key] -= 1


@plant("nothing vanishes", "has no row", run="killed")
def a_lost_host_excuses_an_older_packet(evidence):
    evidence.result.packets.remove(
        next(trip.row for trip in evidence.trips if evidence.host_of[trip.row["from"]] == "h1")
    )


@plant("nothing vanishes", "never arrived")
def a_delivered_packet_never_arrives(evidence):
    trip = a_trip(evidence)
    evidence.probes[trip.sent.to].received.remove(trip.received)


@plant("nothing vanishes", "arrived, but")
def a_dropped_packet_arrives(evidence):
    a_trip(evidence).row["fate"] = "queue_full"


@plant("nothing vanishes", "arrived 2 times")
def a_packet_is_duplicated(evidence):
    trip = a_trip(evidence)
    evidence.probes[trip.sent.to].received.append(trip.received)


@plant("nothing vanishes", "damaged")
def a_packet_is_damaged(evidence):
    a_trip(evidence).received.intact = False


@plant("nothing vanishes", "no proper reason")
def a_drop_has_no_reason(evidence):
    a_trip(evidence).row["fate"] = None


@plant("nothing vanishes", "does not say which")
def a_full_queue_has_no_name(evidence):
    a_trip(evidence).row["fate"] = "queue_full"


@plant("nothing vanishes", "leaked")
def a_buffer_leaks(evidence):
    evidence.result.summary["pool"]["leaked"] = 1


@plant("one epoch a hop", "reordered")
def epochs_are_swapped(evidence):
    first, second = [row for row in evidence.result.table("epochs") if row["host"] == "h2"][3:5]
    first["epoch"], second["epoch"] = second["epoch"], first["epoch"]


@plant("one epoch a hop", "disagree")
def one_host_builds_another_epoch(evidence):
    evidence.result.table("epochs")[5]["digest"] = "0" * 16


@plant("one epoch a hop", "disagree", run="killed")
def a_host_builds_another_epoch_before_it_dies(evidence):
    next(row for row in evidence.result.table("epochs") if row["host"] == "h1")["digest"] = "0" * 16


@plant("one epoch a hop", "used epoch")
def a_hop_uses_a_stale_epoch(evidence):
    next(hop for hop in evidence.result.table("hops") if hop["epoch"] == 10)["epoch"] = 9


@plant("one epoch a hop", "before its start")
def a_hop_uses_a_future_epoch(evidence):
    evidence.result.summary["releases"]["out_of_order"] = 0
    next(hop for hop in evidence.result.table("hops") if hop["epoch"] == 10)["epoch"] = 12


@plant("one epoch a hop", "which it used, began")
def a_future_epoch_hides_among_stragglers(evidence):
    evidence.result.summary["releases"]["out_of_order"] = 10**6
    first = min(evidence.trips, key=lambda trip: trip.row["released_ns"]).row
    hop = next(hop for hop in evidence.result.table("hops") if hop["id"] == first["id"])
    hop["epoch"] = first["released_ns"] // (100 * MS) + 1


@plant("one epoch a hop", "two delays")
def a_hop_mixes_two_epochs(evidence):
    for index, hop in enumerate(evidence.result.table("hops")):
        hop["delay_ns"] -= index % 2


@plant("one epoch a hop", "looped")
def a_packet_loops(evidence):
    hops = evidence.result.table("hops")
    hops.append({**hops[0], "hop": 200})


@plant("one epoch a hop", "had it")
def a_plane_runs_on_two_hosts(evidence):
    hop = next(hop for hop in evidence.result.table("hops") if hop["hop"] == 3)
    hop["host"] = "h1" if hop["host"] == "h0" else "h0"


@plant("one epoch a hop", "had it")
def a_plane_moves_before_its_time(evidence):
    for name, other in (("h0", "h1"), ("h1", "h0")):
        for run in evidence.result.hosts[name]["satellites"]:
            evidence.result.summary["moves"].append({**run, "time_ns": SECOND, "from": other, "to": name})


@plant("saved survives", "was to hold", run="killed")
def an_event_is_forgotten(evidence):
    del evidence.result.scenario["changes"][0]


@plant("saved survives", "but was refused", run="killed")
def a_refused_event_happens(evidence):
    told(evidence, "event").status = 1


@plant("saved survives", "other bytes in packets.csv")
def a_saved_file_changes(evidence):
    told(evidence, "fetch").files["packets.csv"] = "0" * 64


@plant("saved survives", "other bytes in packets.csv")
def two_fetches_differ_after_a_failed_download(evidence):
    run, fetch = told(evidence, "run"), told(evidence, "fetch")
    run.status, run.files = 1, {}
    evidence.record.told.append(dataclasses.replace(fetch, files={**fetch.files, "packets.csv": "0" * 64}))


@plant("saved survives", "could not be fetched")
def a_saved_run_is_gone(evidence):
    told(evidence, "fetch").files = {}


@plant("saved survives", "listed as saved and degraded")
def a_listing_invents_a_verdict(evidence):
    listing = told(evidence, "runs")
    listing.stdout = json.dumps([{**row, "verdict": "degraded"} for row in json.loads(listing.stdout)])


@plant("saved survives", "copies")
def too_few_copies_are_called_saved(evidence):
    evidence.result.summary["copies"] = 2


@plant("loss is reported", "verdict is valid", run="killed")
def the_run_goes_on_silently(evidence):
    evidence.result.summary["verdict"] = "valid"


@plant("loss is reported", "down in time", run="killed")
def the_loss_is_noticed_late(evidence):
    evidence.result.hosts["h1"]["down_at_ns"] += 4 * SECOND


@plant("loss is reported", "down in time", run="killed")
def the_loss_is_noticed_late_though_only_one_witness_stalled(evidence):
    lost = evidence.result.hosts["h1"]
    evidence.result.summary["stalls"] = [
        {"host": "h0", "time_ns": lost["down_at_ns"], "length_ns": 4 * SECOND}
    ]
    lost["down_at_ns"] += 4 * SECOND


@plant("loss is reported", "status still had h1 up", run="killed")
def status_hides_the_loss(evidence):
    told(evidence, "status").stdout = json.dumps({"hosts": [{"name": "h1", "state": "up"}]})


def deny_the_run(evidence):
    """Returns the run time of that answer."""
    status = told(evidence, "status")
    status.stdout = json.dumps({"running": False, "hosts": [{"name": "h1", "state": "up"}]})
    return evidence.result.run_time(status.ended_unix_ns)


def stop_at_the_start(evidence):
    evidence.result.summary.update(stopped={"reason": "behind", "time_ns": 0}, time_ns=0)
    for row in evidence.result.packets:
        row["sent_ns"] = row["released_ns"] = 0


@plant("loss is reported", "status still had h1 up", run="killed")
def status_denies_the_run(evidence):
    evidence.result.summary["duration_ns"] = deny_the_run(evidence)


@plant("loss is reported", "status still had h1 up", run="killed")
def status_denies_a_stopped_run_that_still_takes_packets(evidence):
    stop_at_the_start(evidence)
    evidence.result.packets[-1]["sent_ns"] = deny_the_run(evidence)


@plant("loss is reported", "status still had h1 up", run="killed")
def status_denies_a_stopped_run_that_still_drains(evidence):
    stop_at_the_start(evidence)
    evidence.result.packets[-1]["released_ns"] = deny_the_run(evidence)


@plant("loss is reported", "status still had h1 up", run="killed")
def status_denies_a_stopped_run_that_drains_no_real_packets(evidence):
    stop_at_the_start(evidence)
    evidence.result.packets.clear()
    evidence.result.summary["time_ns"] = deny_the_run(evidence)


@plant("loss is reported", "status still had h1 up", run="killed")
def status_denies_a_run_that_drains_after_its_duration(evidence):
    denied = deny_the_run(evidence)
    evidence.result.summary.update(duration_ns=denied - 1, time_ns=denied)


@plant("loss is reported", "exited 0", run="killed")
def the_exit_status_hides_the_loss(evidence):
    told(evidence, "run").status = 0


@plant("loss is reported", "its endpoint", run="killed")
def a_lost_hosts_nodes_are_not_listed(evidence):
    evidence.result.hosts["h1"]["nodes_down"] = []


@plant("loss is reported", "no host or several")
def a_plane_is_lost_in_a_move(evidence):
    evidence.result.hosts["h0"]["satellites"].pop()


@plant("loss is reported", "that are down with h1", run="killed")
def a_lost_hosts_satellite_is_not_listed(evidence):
    host = evidence.result.hosts["h1"]
    host["nodes_down"].remove(host["satellites"][0]["first"])


@plant("loss is reported", "that left the sky", run="killed")
def a_lost_hosts_satellite_flies_on(evidence):
    next(each for each in evidence.result.scenario["changes"] if "satellites" in each)["satellites"].pop()


@plant("loss is reported", "the log lacks their gap", run="killed")
def a_takeover_is_not_in_the_log(evidence):
    evidence.result.summary["takeovers"][0]["back_ns"] -= 10**6


@plant("loss is reported", "no host or several", run="killed")
def a_takeover_names_no_new_owner(evidence):
    evidence.result.summary["takeovers"][0]["to"] = "h1"


@plant("loss is reported", "both up")
def two_sides_are_up(evidence):
    evidence.result.hosts["h0"]["lost_by"] = ["h2"]


@plant("loss is reported", "nothing happened", run="killed")
def a_healthy_host_is_called_down(evidence):
    evidence.record.faults.clear()


@plant("loss is reported", "nothing happened", run="killed")
def a_short_cut_loses_a_host(evidence):
    evidence.record.faults[0] = dataclasses.replace(evidence.record.faults[0], kind="cut", seconds=1.55)


@plant("loss is reported", "status had h0, h2 down", run="killed")
def status_blames_the_wrong_hosts(evidence):
    status = told(evidence, "status")
    status.stdout = status.stdout.replace('"state": "up"', '"state": "down"')


@plant("loss is reported", "after its host was lost", run="killed")
def a_woken_host_releases_stale_packets(evidence):
    evidence.record.faults[0] = dataclasses.replace(evidence.record.faults[0], kind="pause", seconds=10)
    stale = evidence.probes["new-york"].received[-1]
    stale.at, stale.exact = stale.at + 10 * SECOND, True


@plant("loss is reported", "after the pause", run="killed")
def a_woken_host_goes_on_forwarding(evidence):
    evidence.record.faults[0] = dataclasses.replace(evidence.record.faults[0], kind="pause", seconds=10)
    evidence.result.summary["releases"]["max_late_ns"] = 10 * SECOND


def breaches_after(evidence, change):
    forged = copy.deepcopy(evidence)
    change(forged)
    return find_breaches(Evidence(forged.result, forged.probes, forged.record))


@pytest.mark.parametrize("run, change, promise, words", PLANTS)
def test_a_planted_breach_is_caught(honest, run, change, promise, words):
    assert any(words in breach for breach in breaches_after(honest[run], change).get(promise, []))


def test_unrelated_clocks_are_no_breach(honest):
    assert not breaches_after(honest["clean"], move_to_separate_machines)


def test_the_command_line_records_and_checks(trials):
    trial = trials["clean"]
    record = trial.skein.folder / "by-hand.jsonl"

    def promises(*arguments, expect):
        return trial.skein.spawn(
            [sys.executable, "-S", REPOSITORY / "tools/promises", *arguments], "tool"
        ).wait(expect)

    promises("client", record, "sh", "-c", "exit 4", expect=4)
    check = ("check", trial.result.folder, "--record", record, "--probes", trial.logs)
    assert promises(*check, expect=0).stdout.count("held") == 5
    promises("fault", record, "kill", "h1", "--at", trial.summary["start_unix_ns"] / 1e9 + 1, expect=0)
    assert "loss is reported: BROKEN" in promises(*check, expect=1).stdout


def test_the_power_cut_loses_a_result_that_was_not_synced(machines):
    cluster = machines(3)
    cluster.start()
    at_rest = {disk: disk.sync_log.read_text() for disk in cluster.disks.values()}
    trial = Trial(cluster, 1)
    result = trial.finish()
    for disk, synced in at_rest.items():
        disk.sync_log.write_text(synced)
    cluster.cut_power(cluster.names)
    cluster.start()
    trial.ask("fetch", result.summary["run"], out=trial.skein.folder / "gone")
    with pytest.raises(AssertionError, match="could not be fetched"):
        trial.check(result)
