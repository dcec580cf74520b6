# Eight downloads on four cores

**Problem.** On four cores with no options, four downloads of the `starlink` preset were mostly `late`, and eight were far from it. The aims were eight `valid` in nine runs of ten, 5 µs of thread time a packet, and `scripts/demo` `valid` on two cores.
The first is nearly met, with 13 runs of 15. The others are missed.

All runs are of `bench/downloads.py`, with BBR, on 32-core EPYC guests with Linux 7.3. Two to four ran side by side, on different cores. None was replayed.
`thread` is the time that forwarding threads had work, windows included, and `cores` is all that the four cores did. Both are for a delivered packet, of data or acknowledgement.

## The roofline

Eight downloads make 120,000 to 140,000 packets a second, so four cores have 30 µs for each. The floor is from a program that only sends 100,000 UDP packets a second through eight veths, in one run on a busy Xeon guest.
The edge's figures are shares of one profile of all four cores, steered, with a tick of 125 µs.

| part of the way | floor, µs | measured, µs |
|---|---|---|
| The ring, two access links, three hops and two rows | About 1.5, estimated: two copies and a checksum, and ten lines that miss | 4.3, in skein and the C library. No function has over 0.2 |
| The send | 2.5 with nobody to wake, and 3.3 steered on a tick | 4.6, of which copying a cold payload is 1.0, and the interrupt 0.9 |
| **skein's threads** | **4 to 5** | 8.9 in the profile, and 7.0 to 8.7 as built |
| The sender's call, both TCP stacks, the copy into the ring, and the reader's wake-up and read | 2.6 to 2.8 for a UDP reader alone | About 15, with the recorder: the rest of `cores` |

So the whole way takes 22 to 26 µs, and four cores would be full at about ten downloads. An unsteered send that wakes a reader took 4.2 µs on the busy guest, where no core halts.
On the quiet one a packet cost 7 to 14 µs more unsteered than steered, with two thirds of the threads' time in the kernel.

## What each change gains

**The plan.** Three runs of 4 s for each, with eight downloads. The hypervisor held the guest's cores for about 50 s in each of the first two rounds, and 5 s in the third.

| | thread, µs | real packets late, % |
|---|---|---|
| As it was: two threads that nap, not steered | 27, 27, 20 | 75, 95, 69 |
| Pinned | 26, 29, 19 | 87, 84, 49 |
| Pinned, with three threads | 23, 23, 22 | 14, 12, 5.9 |
| A tick of 100 µs | 25, 29, 23 | 93, 78, 83 |
| **Steered**, with its tick of 100 µs | 14, 14, 13 | 19, 10, 2.9 |
| **Steered and pinned** | 13, 13, 13 | 10, 7.4, 0.25 |
| That, with no tick | 14, 15, 14 | 9.0, 4.5, 2.9 |
| That, with a tick of 200 µs | 13, 13, 12 | 9.1, 10, 0.15 |
| That, on one thread | 10, 9.9, 8.7 | 82, 82, 90 |

**The threads.** Steered and pinned, in six runs of 5 s, of which four were quiet. The first row is the new plan. All but the first two have the kick too, which is described below.

| | thread, µs | late, %: median, worst | `valid` |
|---|---|---|---|
| A tick of 250 µs | 9.6 to 11 | 0.10, 0.58 | 2 |
| A tick of 125 µs | 8.6 to 11.6 | 0.72, 1.7 | 2 |
| 250 µs, with the kick | 8.9 to 10.8 | 0.10, 0.68 | 1 |
| A task is left to its last thread for 300 µs | 7.8 to 9.1 | 0.10, 0.97 | 3 |
| Cores are asked what they have taken each 250 µs, not 125 | 9.0 to 10.6 | 0.12, 1.4 | 3 |
| No polling before a release, and half as many turns of the receiver | 8.4 to 10 | 0.12, 0.34 | 3 |
| Four sends in a row to one endpoint | 8.0 to 10.1 | 0.07, 0.19 | 4 |
| The last two, with tasks left for 150 µs and an earlier kick | 7.5 to 10.6 | 0.02, 0.15 | 4 |
| **Threads poll, at a raised priority**, so one is the crew | 6.6 to 8.9 | 0.001, 0.12 | 5 |

So the tick and the crew stay: under a load that is on time, each now shows a gain. The downloads' rates were within about 0.5% of their seed's median in 57 of the 60 runs, and 2 to 3% lower in three. Round trips were not compared. A tick adds its wait to them, and that is counted as error.

## Chosen

- **Links' rates give only the most threads that could be needed**, at one for each 200 Mbit/s.
- **Measured work says how many are awake** (`TaskCrew`). The others sleep for 0.5 ms at a time, and take only a task that has been left waiting. That also covers a thread that stalls between tasks, though it was not timed beside other work.
- **Threads with cores of their own poll** while tasks take half a thread or more, and nap again 0.5 s later.
- **Endpoints are steered if that most is more than the host has, or than four.** This is still a guess from rates, since only root can steer a live interface.
- **The tick is 125 µs from 40,000 packets a second in a share, and 250 µs from 80,000.** At 250 the p99 error is 0.33 to 0.45 ms, where the aim for a release is 0.2.

Release 0.5.1 and the new code took turns, with 8 s for the first three rows and 4 s for the next two:

| | 0.5.1: `valid`; late, %; thread, µs | now |
|---|---|---|
| Eight downloads, as root | 0 of 9; 7.9 to 51; 15 to 18 | **7 of 9**; 0 to 0.19; 7.0 to 8.6 |
| The same, as an ordinary user | 0 of 6; 17 to 47; 15 to 18 | **6 of 6**; 0 to 0.054; 7.1 to 8.7 |
| Four downloads | 1 of 3; 0.018 to 0.29; 19 to 20 | 3 of 3; 0; 8.1 to 9.5 |
| 48 downloads with `--cores 0-15`: about 790,000 packets a second | 0 of 3; 0.47 to 0.76; 13 | 2 of 3; 0.035 to 1.2; 12 |
| 64 downloads of 15 Mbit/s, likewise | 0 of 3; 98; 31 to 35 | 0 of 3; 58 to 97; 33 to 35 |
| The demo on two cores, for 12 s | 0 of 6, and one `usable` | 3 of 6 |

That code counted 250 Mbit/s for a thread, which left the 64 slow downloads unsteered on four full threads. With 200 they are steered, and **that has not been timed**. Nothing here changes the demo's plan, so its row is chance: its late runs had 0.11 to 0.17% of their packets late.

## What failed

- **A kick for a steered core.** Once a reader is woken, the kernel may leave the rest of a core's backlog to `ksoftirqd`, and later sends raise no interrupt. So a thread on that core was woken when a send had waited 240 µs. But counters showed that most late packets had been *written* late. It gained nothing.
- **More threads without steering.** Three were still late on four cores, and four could not carry 64 slow downloads on 32.

**Wrong guess.** That some function of the edge would be worth removing. The profile is flat, and all the gain came from where and when the kernel's work is done.

## Next

- Time the 64 slow downloads again, and slow links that just fill their unsteered threads, which would be 80% busy.
- Steer by load without root: a steered veth in the hub for each application core, which passes frames on to their stations. A transmitter could then choose a way for each packet, and the last guess would go.
- Take the four sends in a row and the receiver's rarer turns, if more runs bear them out beside polling.
- Keep a packet on one thread from ring to send: one thread alone took 8.7 to 10 µs where two took 13, though it was behind, and so joined segments. Then take buffers and count fates in batches.
- AF_XDP and tap devices were not tried, nor QUIC or small packets. The demo's late packets were not traced again.
