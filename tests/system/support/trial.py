"""One run under synthetic load, with a probe on every host, and a record of its faults and its clients."""

import os
import random
import signal
import time

from promises.record import Fault, Told, append_to_record, read_record
from promises.result import Result, file_digests

from .probes import assert_promises_kept, probe_apps
from .program import FINISHED
from .scenario import PLACES, background_load, endpoint, scenario
from .waiting import wait_until

SEED = int(os.environ.get("SKEIN_FAULT_SEED", 1))
REPORT_WITHIN_S = 3


class Trial:
    def __init__(self, machines, seconds, *options, **settings):
        """Starts the run, and any host that is not running."""
        self.machines, self.skein = machines, machines.skein
        self.random = random.Random(SEED)
        self.logs = self.skein.folder / self.skein.new_name("probes")
        self.record = self.logs.with_suffix(".jsonl")
        self.record.touch()
        self.endpoint_of = dict(zip(machines.names, PLACES))
        names = self.endpoint_of.values()
        self.scenario = {
            **scenario(seed=SEED, duration=f"{seconds} s", time={"dilation": 10}, record={"hops": True}),
            **background_load(packets_per_s=10_000),
            "endpoints": [endpoint(name, host=host) for host, name in self.endpoint_of.items()],
            "apps": [probe_apps(self.logs, names, names, "--wait", 0.2)],
            **settings,
        }
        machines.start()
        self._began = time.time_ns()
        self.run = self.skein.start_run(self.scenario, *machines.options, *options)
        self.summary = None

    def wait_for_traffic(self):
        """Returns at a seeded instant, once every probe has heard from the others for a while."""
        self.summary = self.skein.wait_for_run_time(self.run, 1, *self.machines.options)
        for name in self.endpoint_of.values():
            wait_until(lambda: self._has_heard_enough(name), f"traffic at {name}")
        time.sleep(self.random.uniform(0, 0.5))
        return self

    def _has_heard_enough(self, name):
        has_ended, log = self.run.status is not None, self.logs / f"{name}.log"
        is_enough = log.exists() and log.read_text().count("received") > 50
        assert is_enough or not has_ended, f"the run ended with too little traffic at {name}: {self.run}"
        return is_enough

    def note(self, kind, hosts, unix_ns=None, **details):
        unix_ns = unix_ns or time.time_ns()
        self._last_fault = unix_ns / 1e9
        append_to_record(self.record, Fault(kind, list(hosts), unix_ns, **details))

    def kill(self, hosts):
        self.note("kill", hosts, self.machines.kill(hosts))

    def cut_power(self, hosts):
        self.note("kill", hosts, self.machines.cut_power(hosts))

    def pause(self, hosts, seconds):
        """Follow it with resume()."""
        self.machines.signal(hosts, signal.SIGSTOP)
        self.note("pause", hosts, seconds=seconds)
        for host in hosts:
            # Its other threads run on until the one that takes the signal has had a core.
            os.waitid(os.P_PID, self.machines.hosts[host].process.pid, os.WSTOPPED | os.WEXITED | os.WNOWAIT)
        self._paused = hosts, time.monotonic() + seconds

    def resume(self):
        hosts, until = self._paused
        time.sleep(max(0, until - time.monotonic()))
        self.machines.signal(hosts, signal.SIGCONT)

    def cut(self, hosts, others, both_ways=True):
        self.machines.network.cut(hosts, others, both_ways)
        self.note("cut", hosts, others=list(others))

    def part(self, hosts, others, both_ways=True):
        """A cut that the remaining hosts cannot bridge, since no new call reaches them in time."""
        rest = set(self.machines.names) - {*hosts, *others}
        if rest:
            self.machines.network.bar_calls([*hosts, *others], rest, 5)
        self.cut(hosts, others, both_ways)

    def ask_status_at_deadline(self):
        """Returns the hosts that `status` has down, when the time allowed for reporting the fault is up."""
        time.sleep(max(0, self._last_fault + REPORT_WITHIN_S + 0.001 - time.time()))
        summary = self.ask("status", "--json").json()
        return {host["name"] for host in summary["hosts"] if host["state"] == "down"}

    def _note_told(self, command, arguments, began, out):
        told = Told(
            list(map(str, arguments)), began, time.time_ns(), command.status, command.stdout, command.stderr
        )
        told.files = file_digests(out) if out else {}
        append_to_record(self.record, told)

    def ask(self, *arguments, out=None, expect=None):
        began = time.time_ns()
        command = self.skein(
            *arguments, *self.machines.options, *(("--out", out) if out else ()), expect=expect
        )
        self._note_told(command, arguments, began, out)
        return command

    def finish(self, expect=FINISHED):
        """Waits for the client, and returns the result that it wrote, if any."""
        self.run.wait(expect)
        self._note_told(self.run, ["run"], self._began, self.run.out)
        if not (self.run.out / "summary.json").exists():
            return None
        result = Result(self.run.out)
        self.summary = result.summary
        return result

    def fetch(self):
        out = self.skein.folder / self.skein.new_name("fetched")
        command = self.ask("fetch", self.summary["run"], out=out)
        assert (out / "summary.json").exists(), str(command)
        return Result(out)

    def check(self, result):
        return assert_promises_kept(result, self.logs, read_record(self.record))


def assert_fresh_run_works(machines):
    """With nothing cleaned up: the network is mended, and hosts that died are started as they are."""
    machines.network.heal()
    trial = Trial(machines, 2)
    unheard = _unheard_in_a_sound_result(trial)
    assert trial.summary["stopped"] is None
    if unheard and trial.summary["verdict"] == "late":
        # On busy cores probes and packets may be seconds late, so this run lasts until all have been heard.
        trial = Trial(machines, 600)
        for name in unheard:
            heard = f" {name} 1\n"
            wait_until(
                lambda: any(heard in log.read_text() for log in trial.logs.glob("*.log")), f"{name}'s word"
            )
        trial.skein("stop", *machines.options)
        unheard &= _unheard_in_a_sound_result(trial)
    assert not unheard


def _unheard_in_a_sound_result(trial):
    evidence = trial.check(trial.finish())
    real = evidence.result.summary["real"]
    assert real["delivered"] == real["offered"]
    return set(trial.endpoint_of.values()) - {trip.datagram.sender for trip in evidence.trips}
