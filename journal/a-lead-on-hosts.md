# A lead on several hosts

**Problem.** Between machines every stall of every host reached the real packets, so no load had kept time on eight. [A lead](a-lead.md) hid stalls, but was refused with more than one host.

**Choice.** One host has the front and every endpoint. All run the background as if offline, and send that host their pages. [The front's README](../src/dataplane/front/README.md#between-hosts) has the rules.

## Options

Only the chosen ones were built, so the others have no numbers.

| question | chosen | not chosen, and why |
|---|---|---|
| How do pages travel? | At the ends of the background's frames, by a port that wraps the engine's | A stream of their own would need its own detours, relays and renewals |
| Who chooses hot buckets? | Every host, from the same pairs | The front's host could send them, and the others could then keep only their own rows of the routes. But each epoch's choice would be a message with a byte for every bucket. The price is a whole route table on every host |
| What runs on a host without the front? | Nothing but the background. Its progress is the front's, as last heard | An idle front would have kept the code alike, and its stalls would have counted as lateness |
| When is the lead gained? | Before a host says that it is ready | After the start, the first second would have had no lead |
| What does the rehearsal run? | The scenario without its lead | With it, no stall shows, and stalls are what the front's host is chosen by |
| Which packets are rough after a loss? | All that pass a router during the hole | Only those at the lost host's satellites: but the missing packets would have gone on to other hosts' queues |

## Between real machines

The first trial, on eight 8-core guests with Halyard at scale 2 and a lead of 2 s, failed: half or more of the real packets were late, and the lead was used up within 3 s.

| where the time went, in the run with no moves | |
|---|---|
| The other hosts ran the first 2 s of background in | 2.3 s |
| Then they waited for the front's host to have it | About 15 s |
| Meanwhile one host sent | About 10 MB/s, steadily. Another sent almost nothing |
| The front's host had idle cores | 5.7 of 8 |
| Offline with the same lead, a host sent up to | 70 MB/s, and the run kept a pace of about 1 |

So one connection was throttled, and only in real time. Two things differed from offline, and both were removed at once, so neither has a figure of its own:

- The front's host polled at a raised priority, as a lone host does. A guest's network is a program on its own cores, which that can starve.
- Detours kept a copy of up to 32 MiB of each stream, and could send it again by relays. A lead needs none.

Copies are also packed now, each number in the bits that its range on the page needs. By those ranges that is about 16 bytes for 32; it was not measured.
Local hosts have no such tunnel, and the one local trial ran on a machine too busy to tell.

In a second trial on eight guests, with all three changes, the run started after 9 s in place of 23, and at scale 2 the lead held for 4 s. **No run with a lead has yet kept time between machines.** These stand in the way:

| measured | likely cause, not confirmed |
|---|---|
| The front's host was over 1 ms behind, by its own threads, for 7 to 12% of the time while it had lead left | Its threads now sleep between windows. Polling without the raised priority has not been tried |
| One guest lost 0.8 of a core, and the lead was then used up | Work did not leave it soon enough |
| At scale 3.5 the front's host waited 0.6 to 1.3 s a second for link state | It builds every row of the routes, on the few cores that it has left |

## Is it right?

Offline, on local hosts, by a model.

| check | result |
|---|---|
| 60 random worlds with cold buckets and learnt pairs, on 2 to 4 hosts | Every real packet's row, the synthetic totals and the routers' counts equal one host's |
| 20 with every bucket hot | Rows and hops equal the exact model's |
| 18 with every bucket hot, and slack of 3 or 20 ms | The same. A packet is copied at its first router, before it is parked, and no copy is parked |
| Halyard at scale 1 for 3 s, with 58,500 real packets, seeds 1 to 3 | `packets.csv` is the same on four hosts as on one |

Halyard's pairs against the exact model, in those three runs, with a lead of 1 s and the first front:

| | mean wait, ms: mean error; worst pair | loss, points: mean error; worst pair |
|---|---|---|
| The exact model, with real packets 3 µs later | 0.001, 0.007, 0.006; 0.03, 0.21, 0.19 | 0.01, 0.05, 0.05; 0.3, 1.5, 1.4 |
| A lead, on one host or four | 0.003, 0.006, 0.006; 0.06, 0.14, 0.13 | 0.02, 0.04, 0.05; 0.6, 1.1, 1.2 |
| A lead and 20 ms of slack, on four | 0.010, 0.011, 0.009; 0.16, 0.20, 0.23 | 0.04, 0.03, 0.04; 1.1, 1.1, 1.7 |

So slack adds about 0.005 ms to the mean error. The worst pair's loss is past the aim of 1 point, but so is the noise in runs this short.

## Faults

Four local hosts on 16 cores carried 300,000 packets a second for 10 s, with about 2,500 real packets of pings. One host without endpoints was struck. Each cell is one run.

| fault | no lead: late real packets; the worst | a lead of 4 s | lead left | rough |
|---|---|---|---|---|
| Paused for 1.5 s | 335; 1,499 ms | 2; 2.8 ms. `valid` | 2.49 s | 0 |
| Paused for 0.3 s, and killed | 48; 328 ms | 0; 0.23 ms | 3.65 s | 101, over 0.41 s |
| Silent until its timeout | 446; 2,284 ms | 0; 0.28 ms | 1.68 s | 130, over 0.43 s |

With a lead, one packet was dropped in all, as `no_route` while the lost satellites were down. Real packets meet that outage a lead after the death, since the sky is shared with the background.

## A killed process

A kernel resets a dead process's connections that have unread bytes, and a reset alone [may be a firewall's](bugs/reset-loses-a-host-despite-a-relay.md). So a host that stalled before it died took the whole timeout.

The first idea was the spare line, which is idle and so should be closed in order. But peers write to it as soon as a probe connects, and a stalled host's kernel lets probes connect. Hence a sixth connection, on which nothing is ever written. It costs one more handshake a pair.
Its close counts only beside a reset, since a dialler that gives up closes it too. Loopback has neither line, and there a reset with a closed port is a death. The kills above were noticed after 29 and 32 ms.

## What went wrong

- **Trailing gateways.** The first runs on four hosts cut a host for a malformed page. Between hosts, gateways run up to 2 ms behind satellites, so their copies fell before their page. On one host they never trail. Now the background's never do, which shortens lookaheads through gateways by an uplink's delay. That cost was not measured.
- **A hole that closed too soon.** The simulator's `feeds` world failed 14 of 300 seeds. If the link between the front's host and another broke, and the log took the front's host down, the hole ended though that peer's pages stayed blank.
- **A lost host may have been the furthest ahead,** since nobody waits for a front's host with no satellites. Its pages would then have been read under a sky that the log had since changed. The log now changes nothing before the last page that has come. This was found by reading, and not seen.
- **A move of planes changed real packets' rows,** in 30 of 40 worlds, so a replay would have differed. A move starts a slot, and the front renewed copies' budgets, pairs' detours and its cold buckets at every slot's start. Those rules now skip a slot that starts only for a move, and none of the 40 differs. No offline run with real packets moves planes, so the comparisons above could not see it. One real-time run on three hosts with a move then equalled its replay.
- **Slack with load along a path** lost a host in 22 of 22 random worlds, with a lead or without. Such a packet went to its keeper's host without being parked. The first eight seeds that were tried had no such load with slack.

## Why the feed stopped

**The question for eight guests.** On local hosts a lead of 4 s stayed whole. The guests' waits for each other came in steps of 0.2 s, which is TCP's least time-out. So was it a connection that stood still?

It was not. A trial build logged each writer's progress, and a script each thread's time on a core and in its queue. The front's host had given six of its eight cores to threads that were half idle. The other two had the builder, the mesh's threads and 42 applications, which filled them.
**The builder ran for 2% of the time.** The background stopped at the next slot's start, while it held the lock that frames need, so the windows closed. The machine was 65% idle.

Three guesses were wrong: the priority of polling threads, slots that were freed too late, and TCP. One look at the threads would have saved them all. [The same fault](a-core-for-the-builder.md) had been found on one host, and mended only for large skies.

Now under a lead the builder always has a core that applications may not use. A front that other machines feed has half of its machine at most, with the two threads that take the feed in, and those sleep when they have nothing to do.

**The next question** was how its threads should wait, on cores that also carry the network. Each row is one run of Halyard at scale 1 for 12 s, on the same eight guests, with a lead of 2 s and 20 ms of slack.

| the front's threads | late real packets, of about 310,000 | least lead left |
|---|---|---|
| As before, on other guests, with a lead of 4 s | 28% and 35% | Used up |
| Nap | 340 | 1.78 s |
| Poll | 0 | 1.79 s |
| Poll, ahead of other programs | 34 | 1.66 s |
| **Nap, ahead of other programs** | 9 | 1.87 s |
| Poll ahead of others, with one thread for the feed in place of two | 59% | Used up |

The last three ways that work are alike within chance. Napping was chosen because it cannot starve a kernel thread that is bound to that core, and leaves the network what the front does not use. All of these runs were still `late`, for a download's rough packets.
