# The error of lumps

This is the first design of the estimate. [A later bug](bugs/sample-moves-a-long-queue-by-chance.md) replaced its formulae, and [whole flows](whole-flows.md) now keep lumps from the queues that matter.

## The problem

[A sample](a-sample.md) gave wrong figures under the verdict `valid`. Real bursts into a full queue lost 5.9% for 26.8%, and five links at 90% gave a wait of 1.9 ms for 0.3. A warning is no fix.

Both have one cause. Over any span, the work that a sample offers a bucket has 1/K times the variance of the whole load's. A backlog near empty, and the room in a queue near full, are both that variance over twice the link's distance from 100%.

## Can it be made right?

**Spread each lump over time,** as its 1/K packets. I tried it in a model of one queue, with 10 s for each figure.

| a lump is spread over | bursts at 105%: loss | a link at 90%: wait, ms | a paced flow at 107%: loss |
|---|---|---|---|
| No time, as built | 2.7% | 0.335 | 3.8% |
| 0.08 ms, about its own time | 5.3% | 0.423 | 2.8% |
| 1 ms | 11.5% | 0.323 | 1.8% |
| 5 ms | 20.2% | 0.199 | 1.4% |
| 20 ms | 11.9% | 0.082 | 1.2% |
| 100 ms | 21.0% | 0.022 | 5.0% |
| The whole load | 38.8% | 0.021 | 2.5% |

Spreading moves no variance out of spans longer than itself, and a queue at 105% remembers 400 lumps. The wait is right only at 100 ms, which would also smear Halyard's real bursts of 200 ms. The loss is never right. The sample does not know what the packets that it left out did.

**Run whole the entries that cross a full bucket.** Each of Halyard's three entries crosses one, so nothing would be sampled. Choosing by flow and by slot is the lead's feed again, which costs a thread more than four cores have. It was not built.

**Mark every real packet that a shared queue drops or holds,** as a lead marks rough ones. Halyard's worst pairs lose 5% and wait 8 ms in true overloads, which a sample gets right, so every run of it would fail.

## What was built

The engine estimates the error, and the verdict fails if that is too large (`model/bucket/lump_noise.hh`).

**Waits.** From when a queue was last empty or last full, its backlog is a random walk. Lumps have added a variance V, the sum of each one's time by the time of its other packets. If the walk is D from that edge, V / 2D is an unbiased estimate of what the variance has added, both at a steady load and on the ramp of an overload. It cannot be more than D, and that limit makes it too small. The lesser of V / D and D was mostly about three quarters of the true error at loads of 80 to 99.5%, so the engine takes 4/3 of it.

**Loss.** If lumps brought a queue to its top that much too soon, as much of the work that it then drops is undue. And a full queue drops a packet by the load just before it, where "just" is some dozens of packets, or of lumps. The difference between the whole packets' load over those two times is the error in the chance of a drop. It is positive in a burst, negative for a paced flow, and nothing on average for Poisson arrivals at their first queue.

One queue, with packets of 2 µs, a sample of 0.025 and a queue of 20 ms. Each cell is the true error, and then the estimate. Loss is how many points more the whole load loses.

| the real flow | wait at 90%, ms | at 97% | at 102% | loss at 102% | at 107% |
|---|---|---|---|---|---|
| A call, 1% of the link | 0.26; 0.27 | 1.07; 1.05 | 1.69; 1.81 | -0.2; -0.2 | -1.0; -0.3 |
| Paced, 10% | 0.23; 0.24 | 0.98; 0.99 | 1.56; 1.75 | -1.1; -5.0 | -2.8; -5.2 |
| Poisson, 30% | 0.20; 0.24 | 0.71; 0.84 | 1.19; 1.45 | 0.2; 0.3 | 0.2; 0.7 |
| Bursts of 20, 1% | 0.25; 0.29 | 1.05; 1.08 | 1.65; 1.83 | 9.2; 48 | 37; 53 |

The wait's estimate is good. The loss's is mostly too large, by up to 15 times, which fails some runs that were right.
For paced flows that failed Halyard's download, with 2.0 points where the error was 0.7. Pacing can spare no more drops than there were, so a negative sum S now counts as 1 / (1/S + 1/drops). The row of 10% is then 1.4 and 2.9.

It misses two things. One is [below](#behind-a-link), and here is the other. A strictly periodic flow can keep in step with lumps of one size: at 130%, such a call was up to 8 points off, and the estimate 0.4 at most.

Halyard at 0.05 and 0.083, with a table of packets, passed these rules, though not [the later one](#behind-a-link): its worst estimate was 0.39 ms, where the worst error was 0.50. With its applications at 0.083 the worst estimates were 0.25 ms and 0.56 points.
My first version counted a pair's packets at their first router, by their hops, and found none from servers. So it judged no download, and I took Halyard's silence for a pass. Mainsail's table showed it. A pair's packets are now those of `packets.csv`.

An estimate starts afresh when a satellite changes host. No fate depends on it.

## Behind a link

Runs of 12 s had left Halyard's worst loss within the measure's noise. Runs of 60 s show a bias.

| at 0.05, 60 s, seeds 7101 to 7103 | the whole load's loss | the sample's error | the estimate |
|---|---|---|---|
| Jakarta to Seoul | 0.69, 0.82, 0.71% | +1.88, +1.70, +1.91 | 0.16, 0.12, 0.14 |
| Tokyo to Sydney | 1.18, 1.22, 1.25% | +1.32, +1.39, +1.16 | 0.09, 0.11, 0.08 |

At 0.083 the first was still +1.58, so a larger sample is little help. [The cause](bugs/sample-drops-too-many-behind-a-link.md) is the gap that a packet makes on its way to a queue. My model of one queue could not show it.
It may also be why `replay --exact` differs for Halyard's download. One gateway's link dropped 1,321 of its packets, and 64 in the exact model. Those that the sample dropped then lengthen the dish's queue in the replay, by 1.3 ms, for both pairs that end there.

I tried counting that gap 1/K times, up to a lump, when the queue decides. From a satellite's bucket to its own link the gap is known, so I built that case. On a ring, with a link at 113%, a Poisson flow's loss fell from 12.0% to 5.2%, where the whole load gives 1.9%. I have not explained the rest.
Halyard's download was no better: 1.6% for 0.9%, in one run of 12 s. So its pacing may be the cause after all. The rule is in the history, and was taken out.

Halyard's calls lose their packets elsewhere, at satellites and at gateways' uplinks.
There the gap is the packet's time on the link before, times the share of the queue's load that came by that link. A packet's handle does not say where it came from. The share would have to come from a forecast of the flows, as hot buckets do. Measuring it from the gaps between lumps looks too noisy: about 1.5 µs over 1,000 packets, where 2.3 µs decides.

Until then, every drop of a whole packet between routers counts as error. That fails Halyard's samples, which I had set out to avoid.

## Where the time goes

Halyard ran for 15 s with its applications on four cores, at 0.083. The machine's other cores were overloaded, so the shares mean more than the totals.

| | cores |
|---|---|
| The applications, and the kernel's work for them | 1.6 |
| Link state | 0.2 |
| The two workers: polling | 0.6 |
| Their time in the kernel, half of it waking applications | 0.35 |
| Their own work | 1.1 |
| Of that: plain hops, at 23 ns each | 0.39 |
| Births | 0.14 |
| Terminals' links | 0.13 |
| Careful hops, most of them real packets' | 0.12 |
| The estimate | 0.07 |

The workers were 55, 68, 79, 87 and 100% busy at samples of 0.024, 0.04, 0.06, 0.083 and 0.13, and every one of those runs was `late`. So about half of their time is not the sample's, and no sample removes it. The estimate also rules out the least sample: at 0.024 it was 0.63 ms.
Without a timing of the machine `check` advises 0.13, which is too much.

A lump that waits leaves the vector loop, with the three beside it. Keeping them in it, and showing the meter only those that waited, gained nothing that I could measure: 4.7, 4.2 and 5.0 s of processor time became 4.4, 4.9 and 4.7. It was taken out.

## Events

Two events can together make a queue too short for lumps. Between routers the verdict now sees that. A terminal's own link is not metered, so its rule takes every combination of the rates, rains and queues that events give the group, whether or not they overlap. A live event is judged with each of those, and with the live ones before it.

## Entries that run whole

Their packets and the lumps count alike, so the synthetic share lost was 44% for 14%. Weighing them needs a twin of every total, in three inner loops. The result gives no such share instead.
