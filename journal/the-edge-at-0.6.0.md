# The edge at release 0.6.0

**Problem.** The aims were 1.5 million real packets a second on 16 cores, and 5 µs of thread time for each. Eight flows of small datagrams were `late` on four cores. And nobody had measured lateness on a busy machine.
The first two are missed. The third has a cure that was not kept, and the fourth showed a loss against 0.5.1, which is mended only where skein may raise its priority.

All runs are of `bench/downloads.py`'s scenario, as root, on 32-core EPYC guests with Linux 7.3, after [the kernel cut large sends again](large-sends-are-cut-by-the-kernel.md). None was replayed.

## Where the time goes

In µs for a delivered packet, from one profile each, on a guest that had other work. The floors are [those of the last round](a-packets-misses.md).

| part | floor | 44 downloads, with 8 cores for skein and 8 for applications: 617,000 packets/s | 8 flows of 100 B on four cores: 113,000 |
|---|---|---|---|
| Sends, without their interrupts | 1.3 in all | 2.5 | 4.0 |
| Raising interrupts | | 0.5 | 2.2 |
| Asking what a core has taken | | 0.4 | Not counted |
| Two checksums, of which the second meets a cold payload | 0.3 | 0.5 | 0.04 |
| Copies | 0.3 | 0.45 | 0.2 |
| Access queues | 0.1 | 0.6 | Not counted |
| Fetching packets for sends and rows | | 0.4 | Not counted |
| The rest, which is flat | 1 | 4.2 | 3.3 |
| **skein's threads** | **3.1** | **9.5** | **9.7** |
| The copy into the ring, on the applications' cores | 0.5 | 2.6 | Not counted |
| **Those cores in all** | 3.5 | **13** | **17**, since iperf3's senders spin |

## Tried, and taken out

All three are in the history.

| change | before | after |
|---|---|---|
| **Datagrams of one flow and size are joined**, as segments are. Small flows on four cores, seeds 1 to 4 in turns: late, % | 2.6, 93, 6.1, 12 | **0, 0.001, 0, 0**, all `valid` |
| Thread time in those, µs | 8.6, 19, 8.3, 9.0 | 3.3, 7.0, 3.6, 4.2 |
| An access queue uses its tickets in order. Its own samples with 36 downloads, µs | 0.41, 0.49 | 0.40, 0.43 |
| Packets are fetched ahead of their rows. Likewise | 0.10, 0.04 | 0.05, 0.06 |

The last two are within the noise. Skipping the second checksum was not built, since its miss would only move to the kernel's copy.

**Why small flows are late.** iperf3's eight senders never sleep, so they take turns on two cores, and each seems to make up for its wait with a burst. A link passes that at up to 250,000 datagrams a second, and one thread sends about 170,000.
Nine in ten of the late packets came in such bursts, with the threads only half busy. Two runs at half the rate had 0.09 and 0.19% late, and two at two thirds 1.8 and 3.5%.

**Why joined datagrams were not kept.** A card joins TCP segments for any receiver, but datagrams only for a socket that asks. A closed port would answer a run with one ICMP error, and a capture or a filter would see one large datagram. That follows from the kernel's design, and was not tried.
A `late` run says that it is wrong, and such a run would not. To keep it, the edge must know that a socket has the port, or the scenario must ask. The experiment had no test of the bytes that arrived.

## Figures

Release 0.5.1 and today's code took turns on a Zen 3 guest that ran nothing else. Every attempt is here. In brackets are the seconds that the hypervisor took from skein's cores.

| `--cores 0-15`, 30 s, seeds 1 to 3 | thousand packets/s | thread µs | late, % | verdicts |
|---|---|---|---|---|
| 52 downloads | 770, 765, 780 | 8.9, 8.7, 8.8 | 0.061 (2.5), 0.015 (0.5), 0.043 (1.5) | **All `valid`** |
| 0.5.1 | 769, 777, 800 | 13.5, 12.9, 12.1 | 0.92 (4.0), 0.21 (1.1), 0.010 (0.1) | `late`, `late`, `valid` |
| 68 downloads | 217, 988, 1,021 | 21, 8.5, 8.2 | 46 (81), 0.081 (2.6), 0.006 (0.3) | `late`, `usable`, **`valid`** |
| 0.5.1 | 156, 890, 1,005 | 31, 13.8, 12.2 | 40 (94), 10 (18), 4.1 (0.6) | All `late` |

The run that lost 81 s blamed its applications. Blame had counted one endpoint's core for each packet, and now counts both. That was checked only in a unit test.

| | now | 0.5.1 |
|---|---|---|
| Eight downloads on four cores for 8 s, seeds 1 to 12 | **12 of 12** `valid`, with 0 to 0.024% late, at 5.5 to 8.7 µs | 0 of 12, with 6.8 to 59%, at 15 to 19 µs |
| The demo on two cores, with at most 50 ms stolen | **8 of 9** `valid` and one `usable`, with 1 to 27 packets late | 6 of 9, one `usable` and two `late`, with 18 to 52 |

## On a busy machine

`bench/busy_machine.py` ran downloads for 4 s on eight cores with no options, beside programs that never sleep. The floor is the share that was late for one thread that only polled the clock there, just before. Four such runs went side by side.
Each cell is the share late in %, in the second and third rounds. In the first the hypervisor took up to 19 s from a run, and 27 to 97% were late with either release.

| busy programs | floor | 8 downloads | 0.5.1 | 2 downloads | 0.5.1 |
|---|---|---|---|---|---|
| 0 | 0 | 0.17, 0.003 | 0.36, 0.03 | 0.37, 0.19 | 0.16, 0.13 |
| 2 | 0 to 0.1 | **5.3, 7.5** | 0.40, 0.002 | 0.28, 0.14 | 0.30, 0.42 |
| 4 | 0 | **42, 75** | 19, 7.5 | 0.12, 0.003 | 0.42, 0 |
| 8 | 64 to 78 | 95, 96 | 96, 97 | 60, 59 | 46, 38 |

A light load is little harmed while any core is free, though it is often just past the limit of 0.1% even on an idle machine. **A heavy one was far from the floor, and worse than in 0.5.1.**
On a guest with other work, six runs beside two programs had 10 to 40% late with the pollers, and six without them 1.9 to 15%.

### The cause

Eight downloads on eight cores get five threads, which are bound to their cores. Since 0.5.1 such threads poll while they are busy. But they had a raised priority only if the links could overload the machine, as on four cores. So they took turns with any program on their core.

Each suspect had a switch, which is in the history with its script. Runs took 3 s, as root, four side by side in a random order. There were three rounds of two seeds. Cells are the share late in %, with stolen seconds in brackets from 0.2.
In the first two rounds the hypervisor took up to 17 s from a run, so only the third says much, and that is two runs a cell.

| | beside 2, third round | beside 4, third round | beside 2, earlier | beside 4, earlier | alone, third round |
|---|---|---|---|---|---|
| 0.5.1 | 17 (6.0), 33 (7.9) | 6.5, 6.4 (0.8) | 47 to 58 | 46 to 70 | Not run |
| No switch | 77, 12 (1.4) | 45 (1.1), 48 (1.4) | 19 to 66 | 46 to 75 | 0.0003 |
| No [pollers](cores-that-halt.md) | 8.6 (0.7), 33 (6.1) | 40 (2.5), 23 (0.5) | 36 to 53 | 42 to 60 | 0.057 |
| No steering, and so no pollers | 0.75, 4.3 | 19, 30 (0.5) | 4.2 to 50 | 27 to 63 | Not run |
| No pinning | 0.26, 2.8 (0.7) | 30 (1.3), 19 (0.5) | 8.8 to 64 | 31 to 72 | 0.037 |
| Threads never poll | 0.63 (0.3), 0.66 (0.5) | 26 (0.2), 20 (0.8) | 22 to 66 | 46 to 68 | 0.001 (0.2) |
| That, and no pollers | 0.58 (0.7), 1.3 (0.7) | 25 (2.6), 21 (2.5) | 26 to 66 | 49 to 62 | Not run |
| They nap for 0.5 s once one has lost its core | 1.6 (0.3), 0.6 (0.2) | 17 (0.2), 25 (0.8) | 8.8 to 70 | 52 to 69 | 0 |
| **A raised priority** | **0.34 (0.3), 0.048** | **0.47, 0.71 (0.5)** | 5.3 to 45 | 7.2 to 34 | 0.02 |
| That, and no pollers | 3.6 (1.0), 6.6 (1.6) | 1.7 (0.6), 4.1 (0.8) | 14 to 43 | 11 to 20 | Not run |

**Chosen.** Threads that are bound to cores of a whole machine get a raised priority, whatever the links' rates. It was timed by its switch. The plans for eight downloads on four cores and for the demo do not change.

**Wrong guess.** That the pollers were the cause. Without them it was about as late.

**Still open.** Three of those four runs are past the limit of 0.1%. And a user who may not raise a priority gains nothing. Napping once a core has been lost is the next thing to try for them. It had too few quiet runs to keep: on four cores alone, 8.7 (1.3), 0.12 (0.2) and 0% were late with it, and 9.6 (1.3), 0.008 and 0% without.

## Whether the pollers' tests can fail

| fault | caught by `test_idle_cores.py` |
|---|---|
| They keep an ordinary priority | Yes |
| They outlive a killed host | Yes |
| They are not ended with their run | No, since its host ended too. A case with a host that stays now catches it |

## What stands in the way

- **The applications' cores fill first.** With 76 downloads a packet took 24 to 25 µs of all 32 cores, and under 10 of those were skein's work. With 100, 1.2 to 1.4 million a second had 18 to 39% late, though over 10 s were stolen.
- **Sends are a third of skein's time, and nothing else is over a fifteenth.** Acknowledgements cannot be joined.
- **The hypervisor.** No run that lost over 2.5 s in 30 was `valid`.
