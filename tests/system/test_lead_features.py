"""Live changes and `record.buckets` under a lead, against the exact model."""

import tomllib

import pytest
from support.offline import MS, send, stream
from support.program import FINISHED
from support.waiting import wait_until
from test_background_limits import LINK, ring
from test_lead_in_real_time import answers


@pytest.mark.parametrize("hot, hosts", [("0 %", 1), ("80 %", 1), ("0 %", 2)])
def test_live_changes_hold_a_lead_later_and_give_the_exact_models_answers(skein, hot, hosts):
    pings = [{"on": "e0", "command": "ping -q -i 0.01 e5"}]
    settings = ring(90, duration="60 s", apps=pings, background={"lead": "300 ms", "hot": hot})
    run = skein.start_run(settings, "--hosts", hosts)
    skein.wait_for_run_time(run, 0.3)
    skein("event", f"link={LINK}", "rate=50 Mbit/s")
    skein("event", "node=e5", "delay=7 ms")
    skein("event", "node=r/0/3", "down=true", "for=300 ms")

    def status():
        return skein("status", "--json", expect=None).json()

    wait_until(lambda: status()["synthetic"]["queue_full"] > 0, "the slower link to overflow")
    skein.wait_for_run_time(run, status()["time_ns"] / 1e9 + 1.5)
    skein("stop")
    result = run.result()
    assert len(tomllib.loads((result.folder / "scenario.toml").read_text())["changes"]) == 3
    assert skein("replay", result.folder, "--json", expect=FINISHED).json()["identical"]
    if hot == "0 %":
        skein("replay", result.folder, "--exact", "--out", "exact", expect=FINISHED)
        # The background was a lead past the stop, so packets that were on their way then met more of it.
        stop = result.summary["stopped"]["time_ns"]
        count = sum(row["sent_ns"] < stop - 300 * MS for row in result.packets)
        assert answers(skein.folder / "exact")[:count] == answers(result.folder)[:count] != []


def shared_rows(result):
    return [row for row in result.table("buckets") if row["node"].startswith("r/") and row["time_ns"] > 0]


@pytest.mark.parametrize("mbps, hosts", [(20, 1), (90, 1), (90, 3)])
def test_a_listed_pairs_buckets_have_the_exact_models_rows(skein, mbps, hosts):
    download = stream("e0", "e5", MS // 3, 1000 * MS)
    settings = ring(mbps, record={"buckets": True})
    exact = send(skein, settings, download)
    lead = {"lead": "100 ms", "pairs": [["e0", "e5"]]}
    ahead = send(skein, settings | {"background": lead}, download, hosts, checked=False)
    assert any(row["packets"] > 2 * row["own_packets"] > 0 for row in shared_rows(exact))
    assert shared_rows(ahead) == shared_rows(exact)


def test_another_pairs_buckets_have_no_rows_until_it_is_learnt(skein):
    call = stream("e0", "e5", 5 * MS, 1000 * MS)
    settings = ring(20, record={"buckets": True})
    exact = shared_rows(send(skein, settings, call))
    ahead = shared_rows(send(skein, settings | {"background": {"lead": "300 ms"}}, call, checked=False))
    at_link = [row for row in ahead if [row["node"], row["bucket_to"]] == LINK]
    assert at_link[0]["time_ns"] > 300 * MS
    assert len(at_link) > 2
    assert all(row in exact for row in at_link[1:])
