# A flow and its neighbours

**Problem.** [Ticks and joined segments](downloads-on-four-cores.md) made the edge cheaper when it was busy. So one flow's [acknowledgements](bugs/other-downloads-halve-a-flows-acks.md) and [queue](bugs/other-downloads-fill-bbrs-queue.md) depended on flows that shared no link with it. A sweep over the number of users showed an effect that was only the emulator's.

| option | |
|---|---|
| A tick for each endpoint, by its own rate | Not built. A fast flow would still lose half of its acknowledgements, but only where it is steered |
| No joining at all | Not built. A host would catch up more slowly after a stall, and late packets already count against the verdict |
| **Each packet by itself, at its own time. Only late segments are joined** | Chosen |
| That, asking what a core has taken only each 125 µs | No gain: 10.5 to 11.2 µs a packet, for 10.2 to 11.4. Taken out |

## What it costs

`bench/downloads.py`, with the two builds in turns on an idle 32-core guest. Times are the threads', for each packet.

| | before | after |
|---|---|---|
| 4 downloads on four cores | 6 of 6 `valid`; 7.5 to 9.4 µs | 6 of 6; 10.3 to 11.7 µs |
| 8 downloads on four cores | 6 of 6; 5.7 to 7.1 µs | 3 of 6, and 0.11, 0.62 and 0.85% late; 7.7 to 9.9 µs |
| 26 downloads with `--cores 0-15`: 0.4 M packets/s | 0.001 to 0.87% late; 7.7 to 8.7 µs | 1.7 to 5.5%; 12.4 to 12.7 µs |
| 52 downloads: 0.8 M | 0.04 to 0.34%; 9.1 µs | 8.1 to 9.1%; 13.2 µs |

On four cores of a busy guest, eight downloads had 0.5 to 3.5% late, and six had 0.07 to 0.13%. `check` now counts 13 µs for a packet, where it counted 10.
It also counts at most 250,000 packets a second for a host. That is below the least load that was late on 16 cores, and was not itself timed. Why 26 downloads are late there, with most threads idle, is not known.

## The test

`tests/system/test_neighbours.py` runs CUBIC, BBR and UDP, each on a path of its own. It varies idle and busy neighbours, the user, hosts, workers and cores. In six layouts on a busy guest, in windows with no late packet:

| | |
|---|---|
| Acknowledgements for each segment | 0.51 to 0.55 |
| Of about 125 lost packets, those that directly followed another | 0 to 5, where 2.5 are expected |
| The wait at a queue of 20 ms: UDP, CUBIC, BBR | 20.6 ms; 11.5 to 16.4; 4.0 to 7.1 |

It does not assert BBR's queue. That follows the machine's own jitter: with no neighbours it was 8 ms in a `valid` run on a busy guest, and is 3 on a quiet one. Beside five other downloads on four cores it [is still long](bugs/other-downloads-fill-bbrs-queue.md).
