"""A lead on several hosts: one has the front and the endpoints, and the others feed it."""

import random
import signal
import time

import pytest
from harness.lead_cases import Ring, ring_settings
from support.congestion import congested_scenario
from support.offline import MS, send, stream, world
from support.program import BAD_INPUT, DEGRADED, FINISHED, LATE
from support.scenario import background_load, scenario
from support.waiting import wait_until
from test_lead_equals_exact import poisson, random_world, real_rows
from test_lead_in_real_time import PINGS, answers


def write_table(skein, packets):
    table = skein.folder / "packets.csv"
    table.write_text(
        "sent_ns,from,to,bytes\n" + "".join("{},{},{},{}\n".format(*one) for one in sorted(packets))
    )
    return table


def random_case(seed, **background):
    draw = random.Random(seed)
    settings = random_world(draw)
    pairs = ("we", "ew", "sv", "vs", "ev")
    packets = [one for pair in pairs for one in poisson(draw, pair, 3e6, 900 * MS, 1000)]
    ahead = {**settings, "background": {"lead": draw.choice(["10 ms", "150 ms", "2 s"]), **background}}
    return settings, ahead, packets, {"hosts": draw.choice([2, 3, 4]), "workers": draw.choice([1, 2])}


@pytest.mark.parametrize(
    "seed, slack", [(0, 0), (1, 0), (2, 0), (13, 0), (166, 0), (3, 20), (4, 1), (13, 100)]
)
def test_with_every_bucket_hot_it_is_the_exact_model(skein, seed, slack):
    settings, ahead, packets, layout = random_case(seed, hot="0 %", slack=f"{slack} ms")
    exact, spread = send(skein, settings, packets), send(skein, ahead, packets, **layout)
    assert real_rows(spread) == real_rows(exact)
    assert spread.table("hops") == exact.table("hops")


@pytest.mark.parametrize("seed", range(200, 205))
def test_with_cold_buckets_and_learnt_pairs_it_equals_one_host(skein, seed):
    _, ahead, packets, layout = random_case(seed)
    table = write_table(skein, packets)
    one, spread = (
        skein.run(ahead, "--offline", "--packets", table, "--unchecked", *options)
        for options in ((), ("--hosts", layout["hosts"], "--workers", layout["workers"]))
    )
    assert spread.packets == one.packets
    for key in ("synthetic", "real"):
        assert spread.summary[key] == one.summary[key]
    assert spread.table("nodes") == one.table("nodes")


def with_hosts(a, v):
    endpoints = [{"name": "a", "lat": 47, "lon": 7, "host": a}, {"name": "v", "gateway": "g", **v}]
    return world(endpoints=endpoints, background={"lead": "100 ms"})


def test_every_endpoint_goes_where_one_asks_to_be(skein):
    packets = stream("a", "v", MS, 500 * MS)
    result = send(skein, with_hosts("h1", {}), packets, hosts=3)
    assert result.summary["front_host"] == "h1"
    assert result.summary["real"]["delivered"] == len(packets)


def test_endpoints_that_ask_for_different_hosts_are_refused(skein):
    file = skein.write(with_hosts("h1", {"host": "h0"}))
    refusal = skein("run", file, "--hosts", 2, expect=BAD_INPUT)
    assert "one host has every endpoint" in refusal.stderr


@pytest.mark.parametrize("hot, slack", [("0 %", "0 s"), ("0 %", "20 ms"), ("80 %", "20 ms")])
def test_a_real_time_run_equals_its_replay_and_with_all_hot_the_exact_model(skein, hot, slack):
    settings = congested_scenario(random.Random("hosts"), seconds=3)
    background = {"lead": "500 ms", "hot": hot, "slack": slack}
    result = skein.run({**settings, "background": background}, "--hosts", 3, "--no-moves")
    assert result.summary["real"]["queue_full"] > 0
    assert skein("replay", result.folder, "--json", expect=FINISHED).json()["identical"]
    if hot == "0 %":
        skein("replay", result.folder, "--exact", "--out", "exact", expect=FINISHED)
        assert answers(skein.folder / "exact") == answers(result.folder)


def status(hosts):
    return hosts.skein("status", "--json", *hosts.options, expect=None).json()


def start_pings(hosts, lead, background=(), **settings):
    """Returns the run, and the front's host."""
    hosts.start()
    background = {"lead": lead, **dict(background)}
    settings = scenario(duration="1 h", apps=PINGS, background=background, **background_load(), **settings)
    run = hosts.skein.start_run(settings, *hosts.options, "--hosts", len(hosts.names))
    return run, hosts.skein.wait_for_run_time(run, 0.3, *hosts.options)["front_host"]


@pytest.mark.faults
@pytest.mark.no_moves
@pytest.mark.parametrize("lead, stall_s", [("1 s", 3), ("50 ms", 0.6)])
def test_a_stall_that_outlasts_the_lead_is_named(machines, lead, stall_s):
    hosts = machines(3)
    run, front = start_pings(hosts, lead, host_timeout="20 s")
    victim = next(name for name in reversed(hosts.names) if name != front)
    hosts.signal([victim], signal.SIGSTOP)
    time.sleep(stall_s)
    hosts.signal([victim], signal.SIGCONT)
    result = stop_after(hosts, run, status(hosts)["time_ns"] / 1e9 + stall_s + 2, LATE)
    assert (result.summary["blame"]["cause"], result.summary["blame"]["host"]) == ("stalls", victim)
    assert max(row["length_ns"] for row in result.table("stalls") if row["host"] == victim) > 0.8e9 * stall_s
    assert (victim in {stall["host"] for stall in result.summary["stalls"]}) == (stall_s > 1)


@pytest.mark.faults
def test_real_packets_go_on_while_every_other_host_stands_still(machines):
    hosts = machines(3)
    run, front = start_pings(hosts, "10 s", host_timeout="20 s")
    wait_until(lambda: status(hosts)["real"]["delivered"] > 0, "the pings")
    others = [name for name in hosts.names if name != front]
    hosts.signal(others, signal.SIGSTOP)
    enough = status(hosts)["real"]["delivered"] + 200  # A second's worth.
    wait_until(lambda: status(hosts)["real"]["delivered"] > enough, "pings during the pause")
    hosts.signal(others, signal.SIGCONT)
    hosts.skein("stop", *hosts.options)
    result = run.result()
    assert 0 < result.hosts[front]["waits"]["least_lead_left_ns"] < 9500 * MS
    assert not any(name in reason for name in others for reason in result.summary["reasons"])
    assert hosts.skein("replay", result.folder, "--json", expect=FINISHED).json()["identical"]


def stop_after(hosts, run, seconds, expect=DEGRADED):
    hosts.skein.wait_for_run_time(run, seconds, *hosts.options)
    hosts.skein("stop", *hosts.options)
    return run.result(expect)


def delivered(result, start, end=float("inf")):
    return [row for row in result.packets if row["fate"] == "delivered" and start <= row["sent_ns"] < end]


@pytest.mark.faults
@pytest.mark.parametrize("background", [{}, {"slack": "20 ms"}], ids=["exact-order", "slack"])
def test_a_real_time_run_outlives_a_host_that_falls_silent(machines, background):
    hosts = machines(3)
    run, front = start_pings(hosts, "4 s", background)
    victim = next(name for name in hosts.names if name != front)
    before = wait_until(lambda: status(hosts)["real"]["delivered"], "the pings")
    hosts.signal([victim], signal.SIGSTOP)
    wait_until(lambda: f"lost {victim}" in hosts.hosts[front].output, "the loss")
    hosts.kill([victim])
    takeover = wait_until(lambda: status(hosts).get("takeovers"), "the takeover")[0]
    lost, back = takeover["lost_ns"], takeover["back_ns"]
    result = stop_after(hosts, run, back / 1e9 + 2)
    assert result.lost_hosts == {victim}
    assert all(row["fate"] == "delivered" or row["detail"] for row in result.packets)
    earliest = sorted(delivered(result, 0), key=lambda row: row["due_ns"])[:before]
    assert {bool(row["rough"]) for row in earliest} == {False}
    # The others go on for a lookahead and the slack past what they last heard.
    assert all(row["rough"] for row in delivered(result, lost + 100 * MS, back + 100 * MS))
    assert {bool(row["rough"]) for row in delivered(result, back + 200 * MS)} == {False}


@pytest.mark.faults
def test_packets_that_met_a_hole_in_the_background_are_rough(machines):
    """The hole lasts until other hosts have taken over."""
    hosts = machines(3)
    hosts.start()
    table = write_table(
        hosts.skein, ((at, "london", "new-york", 100) for at in range(0, 3600_000 * MS, 50 * MS))
    )
    settings = scenario(duration="1 h", background={"lead": "100 ms"}, **background_load())
    run = hosts.skein.start_run(settings, "--offline", "--packets", table, *hosts.options)
    hosts.skein.wait_for_run_time(run, 1, *hosts.options)
    hosts.kill(["h1"])
    takeover = wait_until(lambda: status(hosts).get("takeovers"), "the takeover")[0]
    lost, back = takeover["lost_ns"], takeover["back_ns"]
    result = stop_after(hosts, run, back / 1e9 + 2)
    assert {bool(row["rough"]) for row in delivered(result, 0, 500 * MS)} == {False}
    assert {bool(row["rough"]) for row in delivered(result, lost + 100 * MS, back + 100 * MS)} == {True}
    assert {bool(row["rough"]) for row in delivered(result, back + 200 * MS)} == {False}


@pytest.mark.faults
@pytest.mark.parametrize("options", [(), ("--offline", "--unchecked")], ids=["real-time", "offline"])
def test_the_others_finish_when_the_fronts_host_dies(machines, options):
    hosts = machines(3)
    hosts.start()
    settings = scenario(duration="24 h", apps=PINGS, background={"lead": "1 s"}, **background_load())
    run = hosts.skein.start_run(settings, *options, *hosts.options, "--hosts", 3)
    summary = hosts.skein.wait_for_run_time(run, 0.3, *hosts.options)
    front = summary["front_host"]
    hosts.kill([front])
    result = stop_after(hosts, run, status(hosts)["time_ns"] / 1e9 + 2)
    assert result.lost_hosts == {front}
    assert {each["name"] for each in result.hosts[front]["endpoints_down"]} >= {"london", "new-york"}


@pytest.mark.faults
@pytest.mark.no_moves
def test_an_offline_run_outlives_a_host_without_the_front(machines):
    hosts = machines(3)
    hosts.start()
    settings = scenario(duration="24 h", background={"lead": "100 ms"}, **background_load())
    run = hosts.skein.start_run(settings, "--offline", "--unchecked", *hosts.options)
    front = hosts.skein.wait_for_run_time(run, 1, *hosts.options)["front_host"]
    victim = next(name for name in hosts.names if name != front)
    hosts.kill([victim])
    assert stop_after(hosts, run, status(hosts)["time_ns"] / 1e9 + 3).lost_hosts == {victim}


@pytest.mark.parametrize("seed", range(300, 306))
def test_a_slot_that_starts_only_for_a_move_changes_no_answer(skein, seed):
    """Without slack, no result lists its moves. On one host nothing is parked, and each cut starts a slot."""
    _, ahead, packets, _ = random_case(seed, slack="1 ms")
    cuts = [{"at": f"{at} ms", "hosts": "0*576"} for at in range(0, 900, 70)]
    moving = {**ahead, "background": {**ahead["background"], "cuts": cuts}}
    table = write_table(skein, packets)
    still, moved = (skein.run(each, "--offline", "--packets", table) for each in (ahead, moving))
    assert moved.packets == still.packets


def test_packets_that_meet_the_burst_of_a_move_at_a_cold_link_are_rough(skein):
    """The background is parked twice on its way to a narrow link, until a move ends that. For two slacks the
    link then gets its load twice over."""
    settings = {
        **ring_settings(Ring([3], [(0, 5, 1)], [(2, 5)]), 60, real_mbps=1, size="100 B"),
        "duration": "2 s",
    }
    cuts = [{"at": "0 s", "hosts": "0*1 1*1 0*22"}, {"at": "1 s", "hosts": "0*12 1*12"}]
    background = {"lead": "1 s", "pairs": [["e2", "e5"]], "slack": "20 ms", "cuts": cuts}
    table = write_table(skein, ((at, "e2", "e5", 60) for at in range(100 * MS, 1900 * MS, MS)))
    exact = skein.run(settings, "--offline", "--packets", table)
    moved = skein.run({**settings, "background": background}, "--offline", "--packets", table, "--hosts", 2)
    errors = {True: [], False: []}
    for row, true in zip(moved.packets, exact.packets, strict=True):
        errors[bool(row["rough"])].append(abs(row["wait_ns"] - true["wait_ns"]))
        assert not row["rough"] or 950 * MS < row["sent_ns"] < 1200 * MS
    assert max(errors[True]) > 2 * MS, "the move must make a queue"
    assert max(errors[False]) < MS / 4
