# One's own links

## The problem

Satellites were linked only by their shell's grid, so a study of another topology had to patch the source. Links came up at once, and events could put loss and delay only on terminals' links. [The manual](../docs/links.md) has what was built.

## Where a table's rows live

| option | for | against |
|---|---|---|
| Turn each row into events | Rates, queues' horizons and slots would have needed no new code | A later row would win over the user's own event. The end of a contact would be a `down`, which loses the queue, where a grid's link that sets sends it. A scenario holds 200,000 events, and the plan below has 950,000 rows |
| **A plan of their own** | A row's rate is simply the link's usual one, on which events act as before | The queues' horizon and the longest wait had to learn of it |

Only the second was built. `LinkPlan` gives the calendar the epochs at which slots must start.

## Setting up

A link takes `isl.setup` whenever it comes: by its row, into sight, after a `down`, or to a new partner. Each slot could have carried a list of the links that are under way.
But a slot's end must follow from the calendar alone, and the placement and long queues build slots out of order, or with no links.

So the rule has no state: a link is up if nothing has barred it for the last `setup`. Sight is judged at the start of each stretch in that time, from kept positions.
The price is one more slot in each stretch, whether or not a link comes up in it. If none does, it shares the routes of the one before.

A takeover takes a lost host's satellites down for an epoch. With a setup of 30 s that would have left a hole for 30 s, which is the emulator's fault and not the network's. So those links need none.

## Loss

A terminal's link draws loss from the packet's identity. Real packets that were sent at one instant are told apart by a count, which the link keeps. A router's link has no room for one: its 64 bytes are full, and they move between workers and hosts.
But no two packets arrive over a link in the same nanosecond. So the draw is a hash of the link's ends and that time, and needs no state. The cost is that two runs which differ in their load lose different packets.

Lossy links first took no plain hops, on the guess that there would be few. A table that gives every link a loss is natural, though, and ran ten times slower. A lost packet has used its link like any other, so the draws now follow each block of plain hops.

That change met another, made at the same time, which booked real packets by a short way on any link that takes plain hops. Each passed its tests alone. Together they lost no real packet at all, and the comparison with the plain model caught it. Both ways now end in one function.

## What it costs

13,464 satellites in two shells, 300 gateways, and 20,000 terminals that send 7.5 million packets to each other in 20 s. Wall time of `skein run --offline`, on four cores of a busy machine, one run each.

| links | seconds | mean delay, ms |
|---|---|---|
| The grids | 4.2 | 42.53 |
| The larger grid's 23,760 pairs, as a file | 4.6 | 42.53 |
| Each with a rate of its own | 4.7 | 42.53 |
| Each with a loss of 0.01%, by careful hops | 48 | 42.51 |
| The same by plain hops | 5.5 | 42.51 |
| Another pattern of as many links | 3.0 | 47.64 |
| The grids, with a setup of 2 s | 3.9 | 42.53 |
| The grids, and 11,880 random pairs between the shells, of which 1,500 have sight | 3.0 | 39.97 |
| The grids, and a plan of 950,000 rows that changes links in every epoch | 10.0 | 41.41 |

## Lookahead

Workers and hosts already took their lookahead from each epoch's links, so a short link of one's own costs time and never an answer. The placement now surveys a table's links beside the grid's, at times when their rows hold.
With the random pairs above, it kept nearly the whole sky on one of two hosts, as it does for any light load whose cuts would be short. A controller's links cannot be foreseen.

## Checks

- Random tables, setups, impairments, live changes and moves matched the plain model on 100 seeds, and random orders gave one answer on one host and on several on 100 more.
- Kuiper's grid, written in the format of Hypatia's `isls.txt`, agreed with 1,997 of the 2,000 round trips that Hypatia publishes from Manila to Dalian.
