"""`skein replay`, and what it proves: that a real-time run gave the model's answer."""

import json
import random
import shutil
import signal
import time

import pytest
from promises.result import Result
from support.congestion import congested_scenario
from support.network import needs_delay_line
from support.program import BAD_INPUT, DEGRADED, FINISHED, LATE, REPOSITORY, VALID
from support.scenario import SHELL, background_load, scenario
from support.waiting import wait_until

DIFFERS = 7
MODEL_COLUMNS = (
    "id",
    "from",
    "to",
    "sent_ns",
    "due_ns",
    "fate",
    "detail",
    "node",
    "hops",
    "bucket",
    "jitter_ns",
)
PINGS = [{"on": "london", "command": "ping -q -i 0.01 new-york"}]


def answers(result, until=None):
    rows = (row for row in result.packets if until is None or row["due_ns"] < until)
    return [[row[column] for column in MODEL_COLUMNS] for row in rows]


def replay(skein, run, *options, expect=FINISHED):
    return skein("replay", run, "--json", *options, expect=expect).json()


def pause_at_random(draw, run, pause, spans):
    """Calls pause(seconds) for each span, some time after the last."""
    for span in spans:
        time.sleep(draw.uniform(0.1, 0.4))
        assert run.status is None, str(run)
        pause(span)


def pause_host(cluster, draw):
    def pause(seconds):
        with cluster.paused(draw.choice(cluster.names)):
            time.sleep(seconds)

    return pause


@pytest.mark.faults
@pytest.mark.parametrize("hosts, seed", [(hosts, seed) for hosts in range(1, 6) for seed in (1, 2)])
def test_a_paused_real_time_run_equals_its_replay(skein, local_cluster, hosts, seed):
    draw = random.Random(100 * seed + hosts)
    cluster = local_cluster(hosts)
    run = skein.start_run(congested_scenario(draw), *cluster.options, "--sync", "exact")
    skein.wait_for_run_time(run, 0.2, *cluster.options)
    spans = draw.sample([0.005, 0.08, draw.uniform(0.005, 0.3), 1.5 if seed == 1 else 0.5], 4)
    pause_at_random(draw, run, pause_host(cluster, draw), spans)
    result = run.result(LATE)
    assert result.summary["sync"] == "exact" and result.summary["exact"]
    assert result.summary["synthetic"]["queue_full"] > 0
    assert {"delivered", "queue_full", "no_link"} == {row["fate"] for row in result.packets}
    assert {"ttl", "too_big"} <= {row["detail"] for row in result.packets}
    assert any(row["from"].startswith("s/") for row in result.packets), "no router answered"

    report = replay(skein, result.folder, "--out", "again", "--hosts", draw.randint(1, 3), expect=LATE)
    assert report["identical"] and report["agrees"], report
    again = Result(skein.folder / "again")
    # A busy machine can fall so far behind that the run stops. Nothing after that can be compared.
    until = report["judged_until_ns"]
    assert answers(again, until) == answers(result, until) != []
    if until is None:
        assert again.summary["synthetic"] == result.summary["synthetic"]
        assert again.table("nodes") == result.table("nodes")
    else:
        assert result.summary["stopped"]["reason"] == "behind"


@pytest.mark.faults
def test_a_light_paused_run_catches_up_and_equals_its_replay_to_the_end(skein, local_cluster):
    """With so little to do, no machine is too busy to finish: a stop is the emulator's fault."""
    cluster = local_cluster(3)
    settings = scenario(duration="8 s", apps=PINGS, isl={"rate": "100 kbit/s"}, **background_load(5000))
    run = skein.start_run(settings, *cluster.options, "--sync", "exact")
    skein.wait_for_run_time(run, 0.2, *cluster.options)
    draw = random.Random(1)
    pause_at_random(draw, run, pause_host(cluster, draw), [0.005, 1.5, 0.08])
    result = run.result(LATE)
    assert result.summary["stopped"] is None and result.summary["synthetic"]["queue_full"] > 0
    delivered = [row for row in result.packets if row["fate"] == "delivered"]
    assert min(row["released_ns"] - row["due_ns"] for row in delivered if row["due_ns"] > 6e9) < 100e6
    report = replay(skein, result.folder, expect=LATE)
    assert report["judged_until_ns"] is None and report["identical"] and report["synthetic"]["identical"]
    assert report["real"]["identical"] == len(result.packets)


@needs_delay_line
@pytest.mark.faults
@pytest.mark.parametrize("delay", [0.002, 0.01])
def test_a_run_over_a_slow_network_equals_its_replay(skein, machines, delay):
    cluster = machines(2)
    cluster.start()
    cluster.network.delay(cluster.names, delay)
    result = skein.run(congested_scenario(random.Random(3), SHELL), *cluster.options, "--hosts", 2)
    assert result.summary["exact"] and len(result.summary["hosts"]) == 2
    assert replay(skein, result.folder, expect=(VALID, LATE))["identical"]


def test_a_planted_wrong_queue_is_caught(skein):
    """The run has one queue, and its result claims another."""
    result = skein.run(congested_scenario(random.Random(4), SHELL, seconds=4))
    assert replay(skein, result.folder)["identical"]
    scenario_file, summary_file = result.folder / "scenario.toml", result.folder / "summary.json"
    assert scenario_file.read_text().count('"30 ms"') >= 1
    scenario_file.write_text(scenario_file.read_text().replace('queue = "30 ms"', 'queue = "24 ms"'))
    report = replay(skein, result.folder, expect=DIFFERS)
    assert not report["agrees"] and not report["synthetic"]["identical"] and report["examples"]

    # The wider limits of a loose run catch it too.
    loose = {**result.summary, "exact": False, "releases": {**result.summary["releases"], "out_of_order": 1}}
    summary_file.write_text(json.dumps(loose))
    assert "from their exact time" in skein("replay", result.folder, expect=DIFFERS).stdout


def test_a_run_in_order_must_match_to_the_nanosecond_though_it_is_not_exact(skein):
    result = skein.run(
        scenario(duration="1 s", apps=[{"on": "london", "command": "ping -q -i 0.1 new-york"}])
    )
    (result.folder / "summary.json").write_text(json.dumps({**result.summary, "exact": False}))
    due, packets = result.packets[0]["due_ns"], result.folder / "packets.csv"
    packets.write_text(packets.read_text().replace(f",{due},", f",{due - 1000},", 1))
    assert "real packets differ" in skein("replay", result.folder, expect=DIFFERS).stdout


@pytest.mark.alone
@pytest.mark.parametrize("hosts", [1, 2])
def test_a_light_real_time_run_is_valid_and_passes_its_replay(skein, hosts):
    """A stall of the machine rightly makes so short a run late. Three of twenty must be valid, all right."""
    settings = scenario(duration="500 ms", apps=[{"on": "london", "command": "ping -q -c 3 -i 0.1 new-york"}])
    valid = 0
    for _ in range(20):
        summary = skein.run(settings, "--hosts", hosts, "--sync", "exact").summary
        assert summary["exact"] and summary["real"]["delivered"] == summary["real"]["offered"]
        if summary["verdict"] != "valid":
            assert replay(skein, "last", "--strict", expect=LATE)["identical"]
            continue
        assert summary["real"]["delivered"] == 6
        assert "passed" in skein("replay", "last", expect=VALID).stdout
        if (valid := valid + 1) == 3:
            return
    pytest.fail(f"only {valid} of twenty runs were valid")


def test_a_replay_explains_any_packet_and_leaves_the_store_alone(skein):
    settings = scenario(
        duration="2 s", apps=PINGS, time={"dilation": 100}, record={"pcap": True}, **background_load(2000)
    )
    result = skein.run(settings, "--hosts", 2)
    before = skein("runs").stdout
    by_id = replay(skein, "last", "--set", "record.hops=true", "--out", "hops")
    assert by_id["run"] == result.summary["run"] and by_id["identical"]
    assert skein("runs").stdout == before

    again = Result(skein.folder / "hops")
    assert again.summary["replay_of"] == result.summary["run"] and again.summary["verdict"] == "valid"
    assert answers(again) == answers(result)
    moves = [
        [(row["time_ns"], row["to"]) for row in each.table("handovers") if row["time_ns"] < 2e9]
        for each in (result, again)
    ]
    assert moves[0] == moves[1] != []
    packet = next(row for row in result.packets if row["fate"] == "delivered")
    assert "skein replay" in skein("explain", result.folder, packet["id"]).stdout
    assert "longest wait" in skein("explain", "hops", packet["id"]).stdout

    shutil.rmtree(skein.folder / "data")
    assert replay(skein, result.folder) == by_id
    assert replay(skein, "hops", expect=VALID)["identical"]


def test_a_cluster_replays_its_own_run(skein, local_cluster):
    cluster = local_cluster(3)
    result = skein.run(scenario(duration="1 s", apps=PINGS, **background_load(2000)), *cluster.options)
    before = skein("runs", *cluster.options).stdout
    report = replay(skein, "last", *cluster.options)
    assert report["identical"] and report["real"]["packets"] == len(result.packets) > 0
    assert skein("runs", *cluster.options).stdout == before


@pytest.mark.parametrize("on_cluster", [False, True])
def test_a_replay_whose_client_dies_is_never_the_last_run_nor_valid(skein, local_cluster, on_cluster):
    where = local_cluster(2).options if on_cluster else []
    result = skein.run(scenario(duration="1 s", **background_load()), "--offline", *where, expect=VALID)
    # So long that the replay cannot end by itself.
    scenario_file = result.folder / "scenario.toml"
    assert 'duration = "1 s"' in scenario_file.read_text()
    scenario_file.write_text(scenario_file.read_text().replace('duration = "1 s"', 'duration = "24 h"'))
    client = skein.start("replay", result.folder, *where)
    deserted = skein.wait_for_run_time(client, 0.1, *where)["run"]
    assert "has not ended" in skein("rm", deserted, *where, expect=BAD_INPUT).stderr
    client.process.send_signal(signal.SIGKILL)

    def last():
        skein("fetch", "last", "--out", "last", *where)
        return Result(skein.folder / "last").summary["run"]

    assert last() == result.summary["run"]
    if on_cluster:
        assert "has not ended" in skein("rm", deserted, *where, expect=BAD_INPUT).stderr
        skein("stop", *where, expect=None)
    wait_until(lambda: skein("fetch", deserted, "--out", "cut", *where, expect=None).status == 0, "a result")
    assert Result(skein.folder / "cut").summary["verdict"] == "incomplete"
    assert last() == result.summary["run"]


def test_an_offline_run_replays_to_its_digest(skein):
    result = skein.run(scenario(**background_load()), "--offline", expect=VALID)
    assert replay(skein, result.folder, "--hosts", 2, expect=VALID)["synthetic"]["identical"]


def test_a_stopped_run_is_judged_up_to_its_stop(skein):
    run = skein.start_run(scenario(duration="1 h", apps=PINGS, **background_load(2000)))
    skein.wait_for_run_time(run, 1)
    skein("stop")
    result = run.result()
    report = replay(skein, result.folder)
    assert report["judged_until_ns"] == result.summary["stopped"]["time_ns"]
    assert report["identical"] and report["real"]["packets"] > 50 and report["synthetic"]["identical"] is None


@pytest.mark.faults
def test_a_degraded_run_never_passes(skein, local_cluster):
    cluster = local_cluster(3)
    settings = scenario(duration="5 s", apps=PINGS)
    for each in settings["endpoints"]:
        each["host"] = "h0"
    run = skein.start_run(settings, *cluster.options)
    skein.wait_for_run_time(run, 1.5, *cluster.options)
    with cluster.paused("h2"):
        result = run.result(DEGRADED)
    report = replay(skein, result.folder, expect=DEGRADED)
    assert report["identical"] and report["real"]["packets"] > 50 and report["not_judged"]["packets"] > 50


def test_what_cannot_be_replayed_is_refused_with_the_reason(skein):
    def refusal(*arguments):
        return skein("replay", *arguments, expect=BAD_INPUT).stderr

    assert "did not record" in refusal(REPOSITORY / "tests/unit/results/merge/format-1/merged")
    assert "no summary.json" in refusal(".")
    folder = skein.run(scenario(duration="500 ms", apps=PINGS)).folder
    assert "only record.hops" in refusal(folder, "--set", "seed=2")
    assert "another folder" in refusal(folder, "--out", folder)
    table = folder / "packets.csv"
    heading, *rows = table.read_text().splitlines(keepends=True)
    for damaged, reason in [
        (rows[:-1], f"has {len(rows) - 1} packets"),
        (rows[::-1], "not in order"),
        ([row.replace("london", "leeds") for row in rows], 'no node "leeds"'),
    ]:
        table.write_text("".join([heading, *damaged]))
        assert reason in refusal(folder)
