# Choosing hot buckets

**Problem.** Under [a lead](a-lead.md), real packets meet the background only at hot buckets. A bucket that is wrongly cold loses its wait and its drops. One that is wrongly hot costs the front, which is one thread. The choice is made a lead ahead, and a replay must make the same one, so it cannot use what was measured. The aim was each pair within 0.3 ms of mean wait and 1 point of loss.

**Choice.** The forecast walks the 24,000 flows that `LoadForecast` samples, once a slot. For each bucket it sums the rate, its variance from on and off periods and from sampling, and the packets' squared sizes.

| a bucket is hot if | why |
|---|---|
| The forecast and the links of the pairs that talk through it reach 80% | Real load may fill it |
| Three standard deviations more would fill it | A few bursty flows |
| Its queue is under ten times the mean wait of the packets that wait | It drops packets, and no summary would show that |
| It is on a pair's path, and 0.25 ms is under ten such waits, or it is managed | Its packets would be rough |
| It is on a pair's path, and among the largest of waits that add up to over 0.1 ms | Cold buckets add no wait |

Paths include the detours of packets in flight for 200 ms after a slot starts. A bucket stays hot for 200 ms and its queue's length. With `pairs`, a full bucket off their paths is hot only if background carries an effect through it, from one hot bucket to another.

A pair that is not listed has since come to count at its measured rate, and the choice has a bound: see [the front's costs](a-light-front.md). The figures here are from before that.

## The rules that were tried

`bench/lead_error.py`, with pairs listed and seed 1. Cells are the worst pair's errors. The rings are `cross3`, `between` and `knock-on` at six loads, for 10 s. Halyard ran 4 s at scale 1. The share is of the forecast hops, from each flow's first hot bucket to its last, and is not a count of the front's.

| rule | 18 rings: ms, points | Halyard: ms, points, most rough | Halyard's hot buckets | share of hops, mean and most |
|---|---|---|---|---|
| **Chosen** | 0.04, 0.27 over all 162 | 0.18, 1.33, 0.11% | 46 | 6.0%, 9.2% |
| Only buckets on pairs' paths | **8.9, 14.5, and `valid` with no rough packet** | The same | 41 | 5.0%, 8.2% |
| Every full bucket, even with a list | | The same | 47 | 6.0%, 9.2% |
| No pair's rate | 0.002, 0 | 0.18, 1.33, **2.1%: `late`** | 9 | 1.8%, 3.0% |
| No rule on waits | **0.33, 0: `late`** | | | |
| No deviations | | The same | 45 | 5.9%, 8.9% |
| No staying hot | | The same | 39 | 5.2%, 7.8% |

- Paths alone are wrong in the worst way. In `between`, background leaves one real path, shares a full link that no real packet takes, and meets another. No real packet passes the cold bucket, so none is marked.
- I expected a list to save over half on Halyard, as four of nine full buckets were on talking paths in the spike. It saves one bucket in 47. Most hot buckets there come from the pairs' rates.
- The rings do not test the pairs' rates, since the rule on waits already makes their slow links hot. Halyard does.
- These runs show no gain from the deviations or from staying hot. They stay since they cost under a point of share, and cover bursts and long queues that neither case has.

## What the first rule got wrong

A check by a model that had not written the code found the first three.

| first rule | result | now |
|---|---|---|
| It ignored the queue's size | Links of 1 Gbit/s at 60% with room for 1,500 B: 40.6% of real packets are lost. It gave 0%, `valid` | The third row above |
| A pair's rate was the lesser of its two links | A fast sender passes the sky at its own rate: 59 to 99.9% rough, and a list could not help | The senders' rate counts, up to 2.1 Gbit/s or the receivers' rate if that is more |
| It ignored the discipline | A priority queue at 70%: 33% rough | The fourth row |
| Only mean waits counted | 100 Mbit/s at 45% has a mean wait of 0.07 ms, but 1.8% of packets were rough | The fourth row |

## Three seeds

Seeds 1 to 3, and a lead of 1 s. Cells are ms and points for the worst pair, and the verdict is `valid` unless it is given. The noise is the exact model with the real packets 3 µs later.

| case | listed | learnt | noise |
|---|---|---|---|
| Nine rings at six loads, 10 s | All 162: 0.04, 0.27 | 96 runs: 0.11, 0.27. 66 are `late`, and 38 of those miss the aim, by up to 7.7 and 8.7 | |
| Halyard, 4 s, seed 1 | 0.18, **1.33** | 0.18, **1.33** | 0.16, 0.89 |
| Seed 2 | 0.14, 0.78 | 0.08, 0.44 | 0.03, 0.22 |
| Seed 3 | 0.11, 0.78 | 0.11, 0.78 | 0.19, 1.22 |
| Mainsail at 0.02, 6 s, seed 1 | 0.06, 0.36 | `late`: 1.1, 7.9 | Not run |
| Seed 2 | 0.11, **1.43** | `late`: 3.1, 1.9 | 0.20, 2.14 |
| Seed 3 | 0.20, **1.07** | **0.32, 1.25** | 0.21, 3.57 |

**Five `valid` runs miss the aim,** each for one pair, or for four of 400 in the last. Halyard's is a call that lost 25 of 900 packets for 13. A real packet skips some microseconds of wait at cold buckets, so it finds a full queue at another instant. The exact model moves about as far when it is shifted, so for loss these runs are too short to tell an error from noise. The 0.32 ms is more than the noise, with 0.18% of a pair's packets rough, and is not explained. Longer runs were not made.

A learnt pair is served from summaries for its first 1.1 s. That is over 1% of any run under 110 s, so a pair that fills a link, or takes a slow one, has to be listed.

On Mainsail at 0.02, 1,200 buckets are hot, with 21% of the hops and at most 38%. Its gateways' links have 400 Mbit/s there, which a server's burst can fill. That holds up to scale 0.1, and may be what limits the front in real time.

## The rules and errors in 0.6.0

A pair counts at the most that it has sent in 10 ms. If it is listed, or named in a command and not yet measured for 3 s, it counts at least at its sender's link rate, or its receiver's if the sender is a server.
A managed queue in which synthetic packets may wait is hot wherever it is. With a list of pairs, full tail-drop buckets that cannot affect a listed pair stay cold, which is why the manual says to list them all.
With `hot = "0 %"` there is no bound on the front's hops.

These are the worst pair of any run of 7 s against the exact model, with a lead of 1 s and seeds 1 to 3, by `bench/lead_error.py`. When its real packets come 3 µs later, the exact model's own loss changes by up to 1 point on Halyard, and 3 on Mainsail.

| case | pairs listed | not listed |
|---|---|---|
| 162 runs on rings with one to three bottlenecks, and no applications | 0.004 ms of mean wait, 0 points of loss | 67 are `late`, from their first lead. The others: 0.16 ms, 0.3 |
| Halyard | 0.06 ms, 0.4 | 0.11 ms, 0.7 |
| Mainsail at scale 0.05 | 0.16 ms, 1.4 | 0.13 ms, 1.5 |

With the packets of its real applications, Halyard's roughest pair was 0.5% rough at scales 1.6 and 2.3, and none of Mainsail's packets was rough at 0.02.
