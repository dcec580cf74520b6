# Threads and interrupts for real packets

Threads now [follow the measured load](downloads-on-four-cores.md), and not this plan.

**Problem.** After [the first round](a-million-real-packets.md), 64 downloads were still `late`, Mainsail was `late` at scale 0.1, and with no options it was `late` even at 0.01.
Halyard at scale 2 had also [become a little later](logs/figures-of-0.4.1.md).

## How it was known

Timers in the scheduler split each thread's time, and `perf` sampled skein's cores. The machines were 32-core Zen 3 guests, with `--cores 0-15` except in the row that says otherwise.
They were slower than the first round's: release 0.4.1's edge carried 330,000 packets a second on them, against 550,000 to 650,000. Figures are busy threads in one steady second.

| load, before the changes | reading | sending | windows | births | of threads |
|---|---|---|---|---|---|
| 64 downloads of 125 Mbit/s | 1.0 | 3.4 | 0.6 | 0 | 6, with **nine cores idle** |
| Mainsail at 0.01, with no `--cores` | 1.0 | 5.0 to 5.5 | 3.2 to 3.6 | 0.2 | about 11, **not steered** |
| Mainsail at 0.1, without its downloads | 0.35 | 0.85 | 9.8 | 1.5 | 15 |
| Mainsail at 0.1 | 0.6 to 0.9 | 1.6 to 2.2 | 9.1 to 10.7 | 1.6 | 15 |
| Halyard at 2 | 0.2 | 0.3 to 0.55 | 13 | 0.9 | 15, with **a worker lent** at times |

So the first two were starved by the plan, which counted 2 Gbit/s for a thread. With acknowledgements that is 250,000 packets a second, and a thread carries 80,000 to 90,000 there.
The interrupt to an endpoint's core (`native_write_msr`) was 1.1 of the 3.4 threads that sent.

## What was built

| change | why | by itself |
|---|---|---|
| A steered share has two transmitters, not eight, and a turn lasts up to a tick | Each transmitter interrupts its own core once a tick | 64 downloads on six threads, one pair of runs: interrupts took 0.3 threads against 1.1, and 3.1 M packets were delivered against 2.6. Mainsail at 0.1, two pairs: 1.2 and 1.6 M against 0.9 and 1.3. All were `late` |
| A thread for each 750 Mbit/s, up to all the cores given, and up to eight shares | The cores were idle | Not timed alone. It is the rest of the next table's gain |
| Without `--cores`, endpoints that could fill half of a machine get half of it, pinned and steered | An unsteered send runs the endpoint's stack and wakes its reader | See Mainsail below |
| No worker is lent if the others would then be busier than the crew is | Halyard's tasks take 0.7 to 0.8 of a thread, which is just where a second was lent. That leaves 28 slabs to 13 threads | Not timed alone |
| A window fetches its real packets' buffers together, and a hop needs one line of each | `note_real_hop` waited for that line: 0.15 of the 0.56 threads in windows | Not timed alone. Windows took 1.1 µs a packet, against 1.7 before at two fifths of the rate |
| During a run, [a slot's lead](slots-of-a-large-sky.md) is four times what the last one took, not twice | Beside Mainsail's applications, on eight cores, the builder got 50 to 54% of its core. So a lead that was timed on idle cores had no slack | It came after the run of 120 s below |

A stalled send now holds up an eighth or a sixteenth of a host's steered endpoints, where it was a thirty-second.

## Figures

`bench/run real-load`'s `tcp-64` at 8 Gbit/s, for 5 s, with seeds 7301 to 7303 in turns. None was replayed.

| | before | after |
|---|---|---|
| Thousand packets delivered in the fourth second | 353, 329, 329 | 795, 866, 819 |
| Real packets late, % | 80, 78, 79 | 8.9, 1.7, 3.5 |
| Thread time a packet, µs | 14, 15, 15 | 12.7, 12.0, 12.7 |
| Time that the hypervisor took, s | 0.02, 0.04, 0.6 | 3.0, 1.0, 1.8 |

The links are now the limit, and the threads are 70% busy. **No run was `valid`.** The late share follows the stolen time, and 30 to 140 turns a second took over 0.7 ms.

Mainsail at 0.01 with no other option had 81% of its real packets late before, in a run of 8 s. Its replay ended with status 4, which is right for a `late` run: all 1,424,416 packets and the digest were identical.
Afterwards a whole run of 120 s delivered 39 M real packets with **0.9% late, and was still `late`**. The hypervisor took 78 s, the slot of second 20 came 0.6 s late, and 278 notices were late. Its replay was cut off by a time limit.

With the longer lead, two runs of 22 s had no late epoch. But the hypervisor took 220 and 240 s from them, and nearly half of their real packets were late. No run has been made on a quiet machine.

## What stops it

- **Mainsail at 0.1 does not fit these guests.** Windows and births take 11.3 of 15 threads beside the calls alone. The edge takes 5 for what the applications send when they are on time, and runs fall apart at 90% busy.
  So they would need about 18 threads. Without the downloads it was `valid` for 8 s in the one run with two transmitters, and `late` in the one with eight.
- **Why windows slow down beside calls.** Real hops are about 3% of the samples. But 4,000 to 6,000 windows a second, or 2%, ran on another thread than their slab's last, and [such a window costs three quarters more](one-rule.md).
  That explains a part at most. Applications that share physical cores with workers, which a guest cannot see, remain [the likely cause](real-time-gap.md).
- **12 µs a packet.** Sending is 8, of which most is in the kernel, and no function had over 5% of the busy time. Threads that keep up take smaller batches, so the cost falls little.
- **Halyard at 2** was `late` on these guests before the changes, with its threads 96% busy, so the small loss could not be seen there. The lent worker is its likely cause, and is not proved to be.
  Three later pairs of runs against release 0.4.0 each lost 7 to 11 s to the hypervisor, and all six were over 99% late.

## What failed

A set of runs with a tick of 200 µs, reading every 100 µs and slabs taken after 400 µs lost a third of its time to the hypervisor. In its one comparable pair sending took 3.0 threads against 3.7. It would double the wait that a tick adds, and was not taken.

**Wrong guess.** That the edge's code was the limit of 64 downloads. Most of the gain came from a constant in the plan.

## Checks of the first round

`test_edge_under_load.py` changes an endpoint's MTU 40 times under a steered flood, and compares the delivered rows with the kernel's count. It also kills a host while four processes flood, and checks `unrecorded_after_ns`. Neither found a fault.

Reading found two. Frames that a full ring had lost got their rows at an audit, up to 50 ms later. Those that a veth had refused, at a core with a full backlog, got theirs only as the run ended.
Later frames had rows meanwhile, so a host that was killed had an `unrecorded_after_ns` later than packets with no row.

| option | |
|---|---|
| Audit every quarter of a ring, and keep the part's round of entries open while rows are owed | Built, and taken back. It needs no new field, but must know of a loss before it reads the next frame, and a refusal shows only in a counter |
| Say in the part how far the rings and the counters have been checked | Chosen: one rule for both. A thread reads the counters every 20 ms, and 0.25 ms more for each endpoint. `unrecorded_after_ns` is earlier by up to that and the ring's 50 ms |

The test has the veth refuse frames for their size, since it cannot fill a core's backlog.

## Next

- Time Halyard at 2 against release 0.4.0 on a machine that carries it.
- A replay of 5.8 M real packets took 66 s on eight cores, of which 30 went to reading and comparing tables. A whole Mainsail has seven times as many.
- Take and return real packets' buffers in batches, and fetch each before it is filled. That is about 0.6 µs a packet.
- Drawing births on the builders' idle core would free up to a thread of Mainsail's 1.5.
