# Checking release 0.5.0 from outside

**Problem.** CI runs in a checkout that has every package, and its old stores are a few small samples. A user starts from a clone or a package,
with stores and scripts of their own. A model that wrote none of the code tried those, on a 32-core guest whose load was 35 to 85.
Most real-time runs there were `late`, so this page says nothing of keeping time.

## A fresh clone

At commit 512206c:

| command | took | gave |
|---|---|---|
| `scripts/build` | 12 processor minutes | |
| `scripts/demo`, on three cores | 23 s | `late`, with 100 of 100 pings, and its report |
| `scripts/test build` | 24 processor minutes | |
| `scripts/test`, on two cores | 25 minutes: 2 of unit tests, 2 of seeds and 20 of system tests | one failure |

- **The failure was the test's.** The tests ran under `nohup`, so the test of a hang-up inherited an ignored SIGHUP, which `skein exec` rightly left ignored. It now resets the signal first, and asserts what it did before.
- **The quick tests were not quick.** 92 tests of 3 s or more were missing from `durations.txt`, and 39 of its lines named no test. Judged by the times of their files, the 92 took 1,090 of the 1,680 s that system tests ran. They are now listed, and the command took 10 minutes at 52eec13, at a load of 9 to 13. One test failed then, of a Python controller in a sweep. Nothing keeps the list current but `--note-durations`.

## The packages

The Debian package went into a minimal Debian 12 root, without what it recommends. No library was missing, and `doctor` passed.
With `iperf3` and `iputils-ping` added, the demo ran on three hosts as root and as a new user. Both got 100 of 100 pings and 18.4 Mbit/s, and were `late` on one shared core.

The Python package was installed from its wheel and from the checkout, each in a new environment. Each ran a scenario and a sweep, read every table, followed notices, made a live event, and read results of 0.2.0 and 0.4.0.
PyPI was out of reach, so only Debian's pandas 1.5.3 was tried, by the manual's steps for no network.

### Links from the installed manual

The package had the whole journal and the pages beside the code, since the manual linked to them.

| option | verdict |
|---|---|
| Ship whatever is linked to | Those pages link on, so that is nearly all of them |
| Point the links at a web address | The project has none |
| Allow no such link in the source | The architecture page would lose its 22 |
| At install, replace such a link with its words and its path | Chosen: `packaging/unlink-pages` |

The test of links looked only in `share/doc`. The unpacked package had 11 dead ones in the examples' other copy, in `share/skein`. That copy now has no pages, and the test looks at the whole prefix.

## Stores of earlier releases

Each release ran those of 36 new scenarios that it accepts, on one host or two. Their inputs were places as CSV, TSV, GeoJSON, JSON and KML; traces as tables and in Mahimahi's format; tracks as CSV, GPX and KML; and four kinds of element file.
Several are files that later formats refuse or read otherwise, such as one with a row of totals. Each release also made a sweep, and two runs on a cluster: one with live events where it had them, and one that lost a host.

The inputs were then deleted. Commit 52eec13, which has the one migration of scenario formats, listed, fetched, reported, explained and replayed every run.

| release | results | files with the same values | packets explained | replays that changed |
|---|---|---|---|---|
| 0.1.0, 9bb883b | 20 | 302 of 302 | 105 | All are refused with the cause. That release had no replay |
| 0.2.0, f811ea2 | 28 | 451 of 451 | 134 | 2 with a traced delay, by 34 ns in the packets shown |
| 0.3.0, b367377 | 35 | 644 of 644 | 182 | 1 with a cell |
| 0.3.1, d84b045 | 35 | 644 of 644 | 180 | 1 with an overloaded fair cell, only in its digest |
| 0.4.0, 47f0170 | 34 | 625 of 625 | 175 | 0 |
| 0.4.1, 17816e8 | 34 | 625 of 625 | 175 | 0 |

The changelog has a changed answer for traced delays and for both kinds of cell. `skein path` differs for two or three traces of each release from 0.2.0 to 0.4.0.
The changelog lacked one cause, which is that a link with no rate shows no path.
Sweeps resumed with no run repeated, but for that of 0.1.0, which is refused as the changelog says.

## The examples and manual of 0.4.0

Its examples ran unchanged: Halyard at scale 0.002, the video call's study with `--short`, and the container from a root that held only BusyBox.
So did its manual's commands, but for those that need other machines, podman, or changes to the system.

- `tcp.toml` and `transports.toml` name CUBIC, which this machine does not allow in a namespace. They are refused with that cause and the `sysctl` line, and the changelog has the step under 0.4.1. The transports' study fails its CUBIC runs alike, and goes on with the rest. It was stopped after four finished runs.
- The sweep in that manual shows 0.97% lost under `spread`, and 0.5.0 gives 0.83%. That looked like a changed answer, but 0.4.0 itself gives 0.83%.
