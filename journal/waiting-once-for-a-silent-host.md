# Waiting once for a silent host

**The problem.** Every step of a command asked every host afresh, and so did the host that served it. Each step cost 2 or 2.5 s beside a host that said nothing.
A sweep paid that several times for each run. It also kept a run that had lost a host, which then counted in no comparison.

| option | judged |
|---|---|
| Remember a silence for some seconds | A host that has come back is refused meanwhile, and `rm` just after a partition heals would fail |
| Give a host that was silent only 0.1 s | A busy host misses that, again and again. And six such waits are a fifth of a short run |
| Pass a list of silent hosts through every call of the archive | It touches every function, and the list goes stale in a long command |
| **A lookout keeps calling the host, and the rest of the process does not wait until it answers** | Chosen. It is one test in `Dialer::dial`, and is stale for half a second at most |

Only the last was built. A client posts a lookout after one full wait, and names the host in each greeting. A host heeds its own lookout only while such a client is connected, or while its run has lost that peer.
So a new command always gets a full try.

Four hosts on three shared cores, one of them paused. One run of each, in seconds. `bench/silent_host.py` makes the same measurements.

| | before | after |
|---|---|---|
| `status` | 2.9 | 2.9 |
| `runs` | 4.5 | 4.6 |
| `fetch` | 6.7 | 3.0 |
| `rm` | 8.6 | 2.7 |
| A short offline `run` | 9.5 | 3.4 |
| `cluster down` | 31.2 | 4.1 |

The commands came one after another, so only `runs` paid the hosts' own 2 s. The first command pays that, whichever it is.

**A wrong guess** was that the client's word would be enough. With a host paused in mid-run, `stop` still took 8.7 s and `cluster down` 15.2: the hosts waited for it again for each thing that they saved.
With a lookout for each lost peer those took 3.3 and 8.5 s. The second is still over 7 s, because `cluster down` waits for the run's client, which then has its own one wait.

## Sweeps

24 runs of 3 s took 33.5 s on four hosts, 44.8 s with one paused beforehand, and 46.2 s with one paused in its first run: 1.34 and 1.38 times, where the lost host alone costs 1.33.
The three sweeps ran side by side, beside other tests, which slowed them all.

`skein run` waits for stalled hosts for as long as their machines take calls. A sweep does not, since it can do the run elsewhere.
A run that loses a host stays in the table until another try replaces it, and then moves to `runs/degraded/`.

**Tests.** `tests/system/test_silent_host.py` and `lookout_test.cc`.
