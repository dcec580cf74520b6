# Tests that need no clock

**The problem.** Tests of queues, cells and routes got their real packets in one of two ways.

- They ran ping or a probe in real time. That took the scenario's whole length, and the packets' times differed in every run, so the tests could assert only ranges.
- They ran the scenario with no packets, wrote made-up rows and counts into its result, and replayed that. It was exact, but took two runs, accepted the exit status `differs`, and depended on every column that a replay reads.

## Options

| option | for | against |
|---|---|---|
| Keep the forged result, behind a helper | No change to the program | Two runs for each answer, and each new check of a result's integrity must be got round |
| A program for tests only, around the replay's edge | Nothing new for users | A second way to start hosts, which users never run |
| A key in the scenario | The result's scenario would be whole | It would be part of a released format, and travel in every bundle |
| **`skein run --offline --packets FILE`** | One run, by the usual path. Users can send a recorded load too | One more option |

The client turns the table into the file of entries that a replay sends to its hosts, so no host, message or format changed. The run is the replay of none: it is saved, it can be `last`, and it can be replayed.

`send` in `tests/system/support/offline.py` puts every result through the checker of the promises. The real-time tests had that from their probes, and the forged ones did not.

## What moved

All tests that forged a result now use the table. So do these 28 cases, whose scenarios ran for 205 s of real time between them. One of 30 s was kept beside its offline twin. Offline they took 48 s on a busy machine, with their replays and a browser.

| file | tests | still in real time |
|---|---|---|
| `test_queueing.py` | The waits of M/D/1 at three loads; overload | A probe's own measure of the waits, at a load of 0.8 |
| `test_cells.py` | Fair shares; FIFO; the tables of a full cell | A cell on four hosts, with its replay |
| `test_handovers.py` | An outage's loss, now to the packet; dropping in flight | The storm, the delay at a slot's start, and notices |
| `test_impairments.py` | Gaps; a Mahimahi trace; the warning of a slow route | A trace's delay, with its replay |
| `test_pops.py` | Starlink's round trip; servers at one PoP; sky against fibre | All that need a router's answer |
| `test_tracks_and_gaps.py` | Sampled paths; a run that begins in a gap | |
| `test_path_buckets.py` | The report's plots; hops without buckets | A crowded antenna, with its replay |
| `test_delay_causes.py` | Waits and relays in `explain` | The live metrics |

## What it cannot do

A table has no payloads, and nothing answers it. Tests of ICMP, of TCP's reaction and of what a program reads stay in real time.
