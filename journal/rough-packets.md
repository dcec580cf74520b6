# Why packets were rough

**Problem.** Under [a lead](a-lead.md), up to 6.6% of one pair of Halyard was rough in 30 s, and 5.7% of one of Mainsail. Over 1% is `late`, so neither benchmark could be `valid`, however fast the front was. The guess was that a download's peak in 10 ms missed BBR's bursts.

## What was rough

I recorded one real run of each, and worked offline on its packets. Both have seed 2 and a lead of 1 s.

| run | roughest pairs | when | cause |
|---|---|---|---|
| Halyard at 1.6, 30 s | Three calls: 6.3, 6.1 and 4.4%. **The download had none** | All of one slot | The bound of 20 M hops a second shed four full buckets |
| The same | Other calls, up to 0.9% | Within 60 ms of slots' starts | New routes send bursts into cold links, mostly gateways'. And [a summary misread a link behind a satellite's queue](bugs/lead-drops-too-many-behind-a-cold-link.md) |
| Mainsail at 0.02, 22 s | Downloads: 12.5, 8.1 and 5.3% | From 1.4 to 2.8 s only | Slow start overfilled a gateway's uplink in the pair's first lead |

So the guess was wrong for both.

## What the front must be given

The chooser's forecast for Halyard's 40 slots, with seed 1, the recorded pairs' peaks and no bound. Cells are millions a second in the middle of a slot: the mean, and the worst slot. Each row includes those above it. At a slot's start, detours add up to 80% to the mean.

| hot buckets | scale 2.3: copies | hops | scale 6: copies | hops |
|---|---|---|---|---|
| On a path, and offered over 100% | 2.1; 5.3 | 3.9; 17 | 5.4; 14 | 10; 44 |
| Those that the background may fill | 4.1; 7.1 | 9.1; 25 | 10.6; 19 | 23; 66 |
| Approaches | 4.1; 7.1 | 11.5; 31 | 10.6; 19 | 30; 80 |
| Those that the pairs may fill | 4.5; 8.1 | 12.5; 31 | 10.7; 19 | 30; 80 |
| **Full ones between two of those** | 5.6; 9.9 | 16.6; 43 | 13.2; 25 | 40; 111 |
| Every full one | 7.1; 9.9 | 19.8; 43 | 17.5; 25 | 49; 111 |

The worst slot needs about a tenth of the background's hops at any scale. One shed slot is 2.5% of a minute, so no fixed bound could do.

## What was changed

| change | what it gave |
|---|---|
| The bound is a tenth of the background's hops, and at least 20 M | Halyard's rough slot goes. Its worst pair fell from 5.4% to 0.54%, together with the other rows |
| A pair that a command names is known from the start. Until 3 s of it are measured, one such pair at a time may fill its link, or three times its receiver's if it is a server's | Mainsail's first 7 s have no rough packet, where five downloads were over 3.6% rough in 22 s |
| With such pairs, full buckets off their paths are cold unless everything fits in 5 M hops a second | A fifth fewer copies: the last two rows above |
| A cold bucket on a path is **followed**: it has a summary each millisecond, which a real packet waits for | At 2.3, the worst three pairs are 0.45, 0.33 and 0.20% rough, and without it 0.54, 0.54 and 0.47% |
| The chooser walks only the flows that cross a busy bucket | A try at a choice takes 1.4 ms, and an epoch about 5. It was about 10 ms an epoch, on a busier machine |

Halyard's `irtt server` names its endpoint `server` by chance, on twenty others. So a command that several endpoints run counts only for those that no other command has paired. A wrong guess costs hops, and a missed pair is marked, so neither can give a wrong answer.

| the recorded packets | roughest pair | worst pair against the exact model: ms, points | the mean pair's loss, less the exact model's |
|---|---|---|---|
| Halyard at 1.6, 30 s, before | 6.3% | 0.115, 0.59 | +0.05 |
| After | 0.54% | 0.034, 0.21 | -0.02 |
| At 2.3, 30 s | 0.45%; with `slack` set, 0.54% | Not run | |
| At 6, 8 s, with `slack` set | 0.94%, all at one slot's start | Not run | |
| Mainsail at 0.02, 7 s | 0 | 0.117, 1.8 | +0.01 |

These ran on one host, where slack parks nothing but rules out following. Mainsail's worst loss is that of a pair with a few hundred packets.

Comparing single packets, and not means, then showed [a burst that the front never got](bugs/cold-uplinks-queue-never-reaches-the-front.md). Halyard's row is from before that fix.

Those runs are also from before [other traffic on an approach counted](bugs/lead-drops-too-many-behind-a-cold-link.md). By forecast that took Halyard at 2.3 from 20 to 25 M hops a second, from 6.7 to 8.1 M copies, and from 6 to 15 ms of choosing an epoch, so the bound is now an eighth.

## What failed: summaries in place of copies

A call takes 0.2 to 1% of a link, so I hoped that a followed bucket could replace any hot one that does not overflow. I dumped every backlog of 60 s of Halyard's background.

| forecast load | buckets a slot | share of the time with over 0.25 ms | with a full queue |
|---|---|---|---|
| 50 to 80% | 43 | 0.2% | 0 |
| 80 to 95% | 6.3 | 3.9% | 0.2% |
| 95 to 100% | 1.3 | 17% | 2% |
| Over 100% | 4.2 | 61% | 54% |

But what a call adds to a backlog stays until that has gone, and passes 0.25 ms within 50 to 300 ms. Two such buckets in a row would count it twice, so it must be marked. The roughness below is modelled from that dump, and the copies are forecast.

| light pairs' buckets are hot from | copies at scale 6, M a second | worst pair rough at 2.3 | at 6 |
|---|---|---|---|
| **80%** | 13.1 | 0.2% | 0.01% |
| 95% | 10.7 | 2.0% | 1.2% |
| 100% | 9.4 | 3.7% | 2.9% |

A quarter fewer copies would cost the verdict. It is now only the way in which the chooser sheds, since it marks a part of a slot's packets and not all.

A finer forecast does not help either. Walking all 1.26 M flows takes 0.7 s a slot, and narrows a busy bucket's deviation only from 5.3 to 3.7% of its rate. The rest is bursts.

## Real TCP

`bench/lead_tcp.py`, with seeds 1 to 3 and a background of 70%. Cells are the mean Mbit/s and a ping's mean round trip in ms. The machine was overloaded, so nearly every run was `late`, with a lead or without. These are all the attempts of 12 s or more.

| bottlenecks | TCP | no lead | a lead of 1 s |
|---|---|---|---|
| One | Reno | 27.1, 82.6; 25.4, 81.1 | 22.8, 79.4; 25.1, 80.7 |
| | BBR | 55.3, 94.9; 55.5, 95.3 | 58.3, 94.2; 61.3, 94.3 |
| Two, which the background follows | Reno | 33.7, 91.7; 31.9, 87.9 | 29.5, 88.1; 31.8, 89.7 |
| | BBR | 94.2, 83.0; 94.4, 86.0 | 93.8, 83.3; 95.0, 84.5 |
| Three, which it crosses | Reno | 28.6, 90.0 | 28.8, 90.4 |
| | BBR | 36.7, 129.7 | 37.3, 128.8 |
| Three, and half follows | Reno | 28.7, 90.8 | 28.6, 88.1 |
| | BBR | 57.5, 118.2 | 60.9, 113.5 |

Seeds differ by up to 7 Mbit/s for Reno and 10 for BBR, which is more than any gap between the two columns. The second attempts were also replayed through the exact model, and no transfer's mean wait or loss changed at all. So what differs is TCP's own timing, and not the front's answers. It should be run again on a quiet machine.

## What stands in the way

- **Slots' starts** leave about 0.5% of the worst pair rough, at gateways' links that are 45 to 80% loaded. Making those hot for 100 ms would add hops at the front's busiest time.
- **Copies grow with the scale:** about 3.5 M a second for each unit of Halyard's. To spare them, a light pair would need its chance of a drop with no packets to go by. That depends on [the gap](bugs/lead-drops-too-many-behind-a-cold-link.md) and on how evenly the background comes, so no count of the background's own drops bounds it.
