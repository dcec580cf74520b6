# Frames by need, side by side

**Problem.** In exact order with 6 ms of access delay, eight machines had 18% of real packets late at scale 1 and 21% at scale 2, and fell 0.8 s behind at scale 3 (13f3494).

All figures are Halyard with that delay on 8-core EPYC guests, in runs of 4 to 8 s unless stated. Variants ran in turns, from one build with switches. Eight guests were picked from ten before each batch, by their stolen time in the last.
One to three of the ten were losing 0.1 to 0.8 of a core at any time, and that moves a run more than most variants do. "Late" is the share of real packets, and the most that one host lost is in brackets, in cores.

## What the record and a trace showed

| finding | figure |
|---|---|
| The tunnel is one thread, and pays by the message | 26 µs a packet; 45% of a core |
| Hosts were behind, yet idle | 55% busy, and waiting for peers for 45% of the time, spread over all of them |
| One task made, encrypted, sent, read and decoded every frame | Busy for 50 to 70% of the time, in turns of 0.3 to 0.5 ms |
| A frame's trip, from made to routed | 0.9 ms at the median, 1.5 at p90, 2.5 to 3 at p99 |

So the lookahead was used up, and [more of it](lookahead-through-gateways.md) came first.

## When to send

**The wrong guess** was that fewer frames would be enough. A step is taken out of the lookahead, so long steps starve the peer.

| rule (8dc1268), at 3.75 ms of lookahead and scale 2.5 | packets a host sent in 5 s | latest release, ms |
|---|---|---|
| Every 1 ms, and at once for any real packet | 51,000 | 342 (0.02) |
| Every half lookahead; only endpoints' packets are urgent | 35,000 to 38,000 | 390 (0.02), 531 (0.03) |
| Every 35% of it | 44,000 | 107 (0.04) |

**Chosen:** the lookahead less 2.5 ms, between a third and a half of it. With trailing gateways that is 26,000 to 30,000 packets. In exact order a packet for a router is never urgent.

| halve the step (a44eb9d), scale 3.3 | late, % |
|---|---|
| never | 51 (0.03), 35 (0.03) |
| **when this host is over 1 ms behind** | 19 (0.02), 10 (0.05) |
| when it is held up by a peer | 35 (0.02), 95 (0.29) |
| when it is behind, and the peer is not further behind | 33 (0.02), 32 (0.11) |
| always take 3.5 ms off the lookahead | 19 (0.03), 88 (0.12) |

Offline at scale 8, halving gave 95 M packets/s against 85.

## Lanes

The peers are shared between tasks (c268244). Encoding, decoding and routing need no lock, and the peers' watermarks are merged once a turn. A turn costs in proportion to the hosts, and a frame does not.

| lanes, looking every 40 µs, scale 2.5 | late, % |
|---|---|
| 1 | 82 (0.06), 0.34 (0.03) |
| 4 | 0.33 (0.04), 1.6 (0.01) |
| 7 | 23 (0.02), 50 (0.02) |

Four lanes took 1.0 to 1.4 cores, mostly to look, and to sleep on the border's lock. They now look every 110 µs, and the lock spins first. Every 230 µs was worse: 95 and 74% against 39 and 62% at scale 3 (0.11 to 0.12).
After that and cheaper crossings (99145b4), two lanes had 1.9 and 22% late at scale 3 (0.04, 0.09), and **three** 0.06 and 0.70% (0.04, 0.05).

A host that is behind also did more work than one on time, which is the wrong way round. Counting late releases one by one took 3% of its time, and putting gateways off 3%. Both are now cheaper.

## Resting

| scale 3.3 (a7f0d3f) | threads busy | late, % |
|---|---|---|
| Nap until the next window; yield while held up | 0.62 to 0.63 | 36 (0.18), 15 (0.06), 18 (0.12) |
| The same, but sleep 50 µs while held up | 0.61 to 0.64 | 3.0 (0.07), 21 (0.09), 16 (0.06) |
| Two slabs a thread | 0.66 to 0.68 | 2.0 (0.11), 20 (0.05), 12 (0.08) |
| **Pinned**, on cores 0 to 5 | 0.56 to 0.58 | 10 (0.13), 0.03 (0.04), 2.5 (0.11) |
| Pinned, on cores 2 to 7 | 0.58 | 15 (0.10), 22 (0.05) |
| Pinned, at nice -10 | 0.54 to 0.58 | 22 (0.12), 3.3 (0.08), 6.3 (0.09) |
| Pinned, two slabs a thread | 0.64 to 0.66 | 2.2 (0.10), 29 (0.19) |
| Pinned, seven threads | 0.53 to 0.55 | 76 (0.13), 1.4 (0.07) |

Only the busy share is clear of the noise, so it decided: six threads, pinned, with one slab each. At scale 3 (176cb75) it made no difference which cores they had, or whether other threads were kept off them: 0.5 to 1.2% on quiet machines, and 6 to 22% with one that lost 0.25 to 0.56.

Earlier, and no better: polling (p99 trip 4.5 to 5 ms against 2.5; 1.5 and 36% late against 0.3 and 1.6%), `SCHED_IDLE` (1.1 s behind against 0.5), the usual time slice, and naps of 250 and 500 µs. Waking on a socket was not built: a look every 110 µs adds a twentieth to the trip.

## Detours and moving sockets

Both pay, and stay. Receipts had been a message of their own for most frames, 10 to 25% of the tunnel's time. They now wait 3 ms for a frame to ride on.

| fault | with | without |
|---|---|---|
| Detours; none, scale 1.5, before that change | 83 (0.29), 4.7 (0.06), 0.62% (0.07) late | 47 (0.34), 13 (0.11), 0.08% (0.05) |
| Detours; 0.1% of packets lost, scale 1 | Latest release 8 and 20 ms | 9 and 270 ms |
| Detours; one pair cut for 1.2 s, scale 1.5 | 18 ms, and under 2% late in two seconds | 1.3 s, and all late for four seconds |
| Moving sockets; one host cut off for 1.6 s | 1.7 s | 3.3 s |

## Where it ends

From aa5b5c6 to feab868, with no `--cores`:

| run | verdict | late releases | late | stolen |
|---|---|---|---|---|
| scale 1, 8 s | `usable` | 4.7% | 0.09% | 0.82 |
| scale 1, 4 s; its replay is identical | `late` | 1.4% | 0.60% | 0.07 |
| scale 2, 15 s | `usable` | 1.1% | 0.01% | 0.02 |
| scale 2.5, 15 s | `usable` | 2.3% | 0.08% | 0.04 |
| scale 1, 8 s | `late` | 6.1% | 0.14% | 0.86 |
| scale 2.5, 20 s | `late` | 30% | 8.3% | 0.52 |
| scale 3, 20 s | `late` | 93% | 85% | 0.50 |
| scale 3, 15 s; 70% of the late packets follow the slot start at 4.5 s, when planes first move | `late` | 6.3% | 0.36% | 0.02 |
| scale 2.5, 30 s | `late` | 5.0% | 0.83% | 0.03 |
| scale 3, 30 s | `late` | 11% | 2.7% | 0.02 |
| scale 1, no access delay, 5 s | `late` | 2.9% | 0.46% | 0.06 |
| scale 1, a server with no `ground_delay`, 4 s | `late` | 5.5% | 0.50% | 0.05 |

**Scale 3 is a miss.** Two runs of 4 and 5 s were `usable` at 3 and 3.3, out of about sixty. The busiest host is then 60 to 70% busy. For 80 ms after a slot's start a window takes a quarter longer, so the hosts fall 10 ms behind, which is more than the access delay hides.

The runs of 30 s failed on a few episodes, 40 and 100 ms deep, the worst of them at no slot's start, with little stolen time. Their cause was not found.

**Catching up is slow,** at 1.5 to 1.8 times the clock even at scale 1.5 or 2, because a cut's 3.75 ms of lookahead must cover a step and a trip. A halo would raise that to the gateways' 5.5 ms. It was not built.

**A host that goes silent.** At scale 2 the survivors were 2.3 s behind at the report, and on time 3.4 s later. At scale 3 they went on, but at 1.1 to 1.2 times the clock, and were still behind 13 s later. That result said that the run had stopped:
the host that was cut off had taken the whole load and fallen 5 s behind. Its stop no longer counts as the run's.

**Offline** at scale 8, eight machines ran 97 M packets/s for 5 s. Alone they ran 24 to 44, with a median of 25.5: 3.8 times, where the target is 5. They were 62% busy. Six or eight threads, two slabs each, and pinning were no faster than seven unpinned.
