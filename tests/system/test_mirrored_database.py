"""A database that is being written to outlives its host's disk, as of some commit."""

import contextlib
import os
import signal
import sqlite3

import pytest
from support.mirrors import mirrors_with
from support.program import DEGRADED
from support.scenario import endpoint, scenario
from support.waiting import wait_until

pytestmark = pytest.mark.faults

# Every commit keeps the sum at nought. The hundredth adds a mark, by which the test sees how far a mirror is.
BANK = """import itertools, os, random, sqlite3, sys, time
bank = sqlite3.connect(os.environ["SKEIN_OUT"] + "/bank.db")
bank.executescript(f'''pragma journal_mode = {sys.argv[1]}; create table marks(mark);
    create table accounts(balance, memo); create index by_memo on accounts(memo)''')
with bank:
    bank.executemany("insert into accounts values(0, ?)", [(os.urandom(50).hex(),) for _ in range(12000)])
for commit in itertools.count():
    with bank:
        for amount in 1, 2, -3:
            change = amount, os.urandom(50).hex(), random.randint(1, 12000)
            bank.execute("update accounts set balance = balance + ?, memo = ? where rowid = ?", change)
        if commit == 100:
            bank.execute("insert into marks values(?)", [open(sys.argv[2], "rb").read()])
    time.sleep(0.02)
"""


@pytest.mark.parametrize("journal", ["delete", "truncate", "wal"])
def test_a_busy_database_is_mirrored_as_of_one_commit(skein, local_cluster, journal):
    cluster = local_cluster(3)
    program, mark = skein.folder / "bank.py", skein.folder / "mark"
    program.write_text(BANK)
    mark.write_bytes(os.urandom(400_000))  # So long that its middle is stored as it is.
    endpoints = [endpoint("london", host="h1"), endpoint("new-york", host="h0")]
    app = {"name": "w", "on": "london", "command": f"python3 {program} {journal} {mark}"}
    settings = scenario(duration="600 s", on_host_loss="stop", endpoints=endpoints, apps=[app])
    run = skein.start_run(settings, *cluster.options)
    wait_until(lambda: mirrors_with(cluster, mark.read_bytes()[:200_000]) == 2, "the hundredth commit")
    os.kill(cluster.pid("h1"), signal.SIGKILL)
    with contextlib.closing(sqlite3.connect(run.result(DEGRADED).folder / "apps/w/bank.db")) as bank:
        assert bank.execute("pragma integrity_check").fetchall() == [("ok",)]
        assert bank.execute("select sum(balance), count(*) from accounts").fetchall() == [(0, 12000)]
        assert bank.execute("select count(*) from accounts where balance != 0").fetchone()[0] > 200
