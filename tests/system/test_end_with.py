"""A run that ends with its applications, and exit statuses that count at the end."""

import csv
import os
import signal

import pytest
from support.program import APP_FAILED, BAD_INPUT, DEGRADED, FINISHED, LATE, VALID
from support.scenario import background_load, endpoint, scenario
from support.waiting import wait_until

FAILED = (APP_FAILED, LATE)


def app(name, command, on="london", **keys):
    return {"name": name, "on": on, "command": command, **keys}


@pytest.mark.alone
def test_a_run_on_several_hosts_ends_with_the_last_application_and_replays(skein):
    last = "until [ -e london ] && [ -e tokyo ]; do sleep 0.05; done; ping -c 5 -i 0.1 -w 600 london"
    settings = scenario(
        duration="1 h",
        host_timeout="60 s",
        endpoints=[endpoint(name, host=f"h{at}") for at, name in enumerate(["london", "tokyo", "rome"])],
        apps=[
            app("first", "touch $SKEIN_ENDPOINT", ["london", "tokyo"]),
            app("last", last, "rome"),
            app("server", "sleep 9999"),
        ],
        end_with=["first", "last"],
        **background_load(2000, 100),
    )
    result = skein.run(settings, "--hosts", 3)
    assert result.summary["stopped"]["reason"] == "app_ended"
    statuses = [(each["name"], each["status"], each["failed"]) for each in result.summary["apps"]]
    assert statuses[:3] == [(name, 0, False) for name in ("first-london", "first-tokyo", "last")]
    assert len(statuses) == 4 and not statuses[3][2]
    replies = [row for row in result.packets if row["to"] == "rome" and row["fate"] == "delivered"]
    assert replies[4]["released_ns"] < result.summary["stopped"]["time_ns"]
    skein("replay", "last", expect=FINISHED)


@pytest.mark.faults
@pytest.mark.no_moves
def test_an_exit_is_remembered_through_an_event_and_the_loss_of_its_host(skein, local_cluster):
    cluster = local_cluster(3)
    settings = scenario(
        duration="1 h",
        host_timeout="10 s",
        endpoints=[endpoint("london", host="h2"), endpoint("rome", host="h1")],
        apps=[app("early", "true"), app("last", "until [ -e go ]; do sleep 0.05; done", "rome")],
        end_with=["early", "last"],
    )
    run = skein.start_run(settings, *cluster.options, "--hosts", 3)

    def so_far(key):
        return skein("status", "--json", *cluster.options).json().get(key)

    wait_until(lambda: so_far("apps"), "the first exit")
    # Hosts hear each other in order, so all know of that exit once they have agreed on this.
    skein("event", "node=rome", "loss=1%", *cluster.options)
    os.kill(cluster.pid("h2"), signal.SIGKILL)
    wait_until(lambda: so_far("takeovers"), "the takeover")
    (skein.folder / "go").touch()
    assert run.result(DEGRADED).summary["stopped"]["reason"] == "app_ended"


def test_a_sweep_keeps_such_a_run_and_its_failure(skein):
    file = skein.write(scenario(duration="1 h", apps=[app("a", "exit $((SKEIN_SEED - 1))")], end_with="a"))
    skein("sweep", file, "--seeds", "1-2", "--out", "study", expect=FAILED)
    with (skein.folder / "study/sweep.csv").open() as table:
        runs = list(csv.DictReader(table))
    assert all(row["folder"] for row in runs)
    assert ["a exited with status 1" in row["reasons"] for row in runs] == [False, True]


def test_a_status_at_the_end_counts_where_the_scenario_says_so(skein):
    (skein.folder / "judge.py").write_text(
        "import os, signal, sys\n"
        "signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGINT])\n"
        "os.mkdir(sys.argv[1])\n"
        "signal.sigwait([signal.SIGINT])\n"
        "sys.exit(int(sys.argv[2]))\n"
    )
    apps = [
        app("bad", "/usr/bin/python3 judge.py a 3", status_counts=True),
        app("excused", "/usr/bin/python3 judge.py b 3"),
        app("good", "/usr/bin/python3 judge.py c 0", status_counts=True),
        app("later", "/usr/bin/python3 judge.py d 0; exit 4", status_counts=True),
        app("never", "true", start="50 min", status_counts=True),
        app("wait", "until [ -e a -a -e b -a -e c -a -e d ]; do sleep 0.05; done"),
    ]
    run = skein.start_run(scenario(duration="1 h", grace="1 min", apps=apps, end_with="wait"))
    ends = {each["name"]: each for each in run.result(FAILED).summary["apps"]}
    assert {name: end["status"] for name, end in ends.items() if end["failed"]} == {
        "bad": 3,
        "later": 4,
        "never": None,
    }
    assert "bad exited with status 3" in run.stdout


def test_a_status_of_0_does_not_hide_that_an_application_was_cut_short(skein):
    linger = "while :; do sleep 0.05; done"
    apps = [
        app("awaited", f"trap 'exit 0' INT; touch a; {linger}", status_counts=True),
        app("parent", f"(trap '' INT; touch b; {linger}) &", status_counts=True),
    ]
    run = skein.start_run(scenario(duration="1 h", grace="1 s", apps=apps, end_with="awaited"))
    wait_until(lambda: all((skein.folder / name).exists() for name in "ab"), "both applications")
    run.signal(signal.SIGTERM)
    assert [each["failed"] for each in run.result(FAILED).summary["apps"]] == [True, True]
    assert "with status 0" not in run.stdout


def test_offline_the_duration_holds_and_a_wrong_name_is_refused(skein):
    file = skein.write(scenario(duration="200 ms", apps=[app("download", "true")], end_with="download"))
    assert skein.run(file, "--offline", expect=VALID).summary["stopped"] is None
    assert '"download"?' in skein("check", file, "--set", "end_with=downlod", expect=BAD_INPUT).stderr
