# What loose order may call valid

[Loose order is gone](no-loose-order.md), and a lead does its job.

## The problem

In loose order a packet that comes late from another host slips: it enters when it is found. The verdict counted the real packets that had slipped.
But a slip changes the queues that others meet. [Replays](replay.md) had found up to 4.5 wrong packets for each one that slipped, so a run could be `valid` and fail its replay.
None had been seen to, because no loose run on a busy machine was ever `valid`.

## The rig

`tests/unit/results/replay/loose_rig.hh` runs several engines in one process under a clock that moves 1 ms at a time. Frames move only between steps, after seeded delays and
stalls, so a seed gives the same run on any machine. Each run was compared with the exact one. A packet is **wrong** if it is over 1 ms off, or is delivered in only one of the two.

| load | hosts | real packets a run | stalls of one direction of one pair |
|---|---|---|---|
| Slow: 144 satellites, links of 6 Mbit/s, many full, 3 s | 3 | 8,938, in 12 flows | 3 of 6 to 25 ms; 40 seeds |
| Halyard at scale 1, 2 s | 8 | 61,729: the calls, and a steady 171 Mbit/s in place of the download | light: 10 of 3 to 9 ms, 4 seeds. Heavy: 100, 3 seeds |

The fault showed at once. Seven of the 40 slow runs had under 0.1% of their real packets slipped and over 0.1% off. In a run with one stall, whose backlog entered at once, **no real packet slipped, and 59 were wrong**.

## Options

1. Count the packets that slipped, as before.
2. A flag in each bucket, set by a slipped packet and cleared when the bucket drains, which marks the packets that wait there. To be sound it must also mark those that passed while a
   packet was missing, and be passed on downstream. At its very best it marks each packet whose time changed at all, and that is what the table gives it.
3. A bound on each bucket's error in place of the flag. Not built: at a full queue a shift of 1 ns decides who is dropped, so no small bound holds, and it would mark as much as 2.
4. A rule in the merge: mark what queued for over 1 ms while a stall lasted, or within 50 ms of it.
5. Replay the run before giving a verdict, and count each packet by its true error.

Options 2 and 4 were worked out from the rig's records, and never put into the engine. Each cell is packets marked, then wrong ones left unmarked, over all seeds.

| | slow | Halyard, light | Halyard, heavy |
|---|---|---|---|
| releases out of order | 0.014% | 0.003% | 0.023% |
| real packets; wrong | 357,520; 14,411 | 246,916; 101 | 185,187; 6,349 |
| 1. slipped | 1,103; 13,370 | 162; 3 | 1,169; 5,456 |
| 2. a perfect flag | 36,366; 0 | 2,801; 0 | 15,826; 0 |
| 4. stalls' times | 57,262; 10,119 | 10,167; 1 | 26,971; 42 |
| **5. replay** | 14,411; 0 | 101; 0 | 6,349; 0 |

Of the four light Halyard runs, option 1 keeps three under 0.1%, options 2 and 4 none, and option 5 all.

## Chosen

Option 5. It alone is both sound and tight, and it costs the engine nothing. The verdict and `skein replay` share their limits, so a `valid` run cannot fail its replay.
It also clears slipped packets that made up their time in a queue: 40% of those in the light runs.

The price is one offline run after a loose one, so it is paid only when the verdict depends on it. The client makes the replay, because it already had the code, and a host's run has no second phase.
It must happen before the run's one result is written, so the client holds off the hosts that would conclude a deserted run. A client that dies leaves a run that is `late`, never one that is wrongly `valid`.

## Wrong guesses

- That a disturbance ends soon after its stall. An overloaded queue never drains. Once two runs disagree on one drop there, they go on disagreeing, and option 4 missed 70% of the slow runs' wrong packets.
- That Halyard is fine with a few hundredths of a percent of releases out of order. At 0.023%, 0.4 to 6% of its real packets were wrong, nearly all without slipping in two runs of three. Such runs are rightly `late`.
  At 0.003% all four were within the limit. The rig's download does not react as TCP would, and neither does a replay's.

## How fast a backlog enters

A backlog enters `Slip::kCatchUp` times as fast as it was sent. The guess was that all at once would fill queues that the packets would have passed, and that 4 was a safe middle.

| `kCatchUp` | 2 | 4 | **16** | at once |
|---|---|---|---|---|
| Halyard, heavy: releases out of order | 0.039% | 0.023% | 0.017% | 0.015% |
| its wrong packets | 9,507 | 6,349 | 5,232 | 4,936 |
| Slow: wrong packets | 16,675 | 14,411 | 13,439 | 13,222 |
| Slow, one stall of 100 to 300 ms, 10 seeds: extra synthetic drops | | 2,251 | 3,171 | 3,779 |

The guess holds only for stalls longer than the queues, which make a run `late` anyway. For short ones a slow catch-up only makes punctual packets slip behind the backlog.
16 has most of the gain, and still spreads a long backlog over many windows. The test beside the rig checks that no link passes its rate and no flow is reordered.
