# A change costs what it touches

**Problem.** Under 42,000 satellites, ten changes a second to one endpoint's rate put a host 5 s behind and stopped the run. With events on 200 regions, any change took 919 ms in place of 60.
A change starts a slot and displaces all that was built ahead, and every slot was built from nothing: the calendar with its regions, each terminal's choice, and a whole route table.

The aim was 50 changes to endpoints and five `down`s a second, under that sky with 10 million terminals, and no late epoch. Changes that are known in one epoch share a slot, so at 100 ms that is ten slots a second, half of them with a `down`.

**Roofline.** Published slots are immutable. A slot has 120 MB about its terminals, which it copies and hashes for its digest: about 25 ms at 10 GB/s. The table is 42,300 x 34,880 bytes, or 1.5 GB.
Solving it takes 0.43 ns an entry. A `down` takes a column away and so shifts the rest; even a perfect repair copies the table, in about 0.1 s.

## What each step gains

`linkstate_bench --benchmark_filter=change/` builds the slots of 30 changes on one thread. These are milliseconds of processor time for each, on a busy Zen 5 guest, from one run each with steps switched off by hand.
Two earlier runs of the last row's code differed from it by up to a quarter: `rate` took 43, and `down` 389.

| | an endpoint's rate | a random satellite goes down |
|---|---|---|
| Everything from nothing | 1,275 | 1,254 |
| Only tables shared or mended | 588 | 931 |
| Only terminals' choices recalled | 665 | 792 |
| Both | 38 | 316 |

Where satellites also return, a slot takes 222. So the aim needs 1.8 cores in place of 12.6.

**Tables are shared.** `RouteBuilder` keeps each table with its inputs, and a slot whose inputs are equal gets the same memory. It compares inputs and asks nothing about the change, so no kind of change can be misjudged.
A displaced slot's table is kept until its time has come, so the next regular slot is not solved again either.

**Tables are mended.** A mean path has about 100 hops, so a satellite is on a few routes to nearly every destination.

| option | |
|---|---|
| Solve again each block of columns that has a broken route | That is every block. Not built |
| Keep distances, and repair each column's tree | 3 GB more for each table. Not built |
| Find the distances by walking the table, and repair each tree | Estimated at half of a whole solution. Not built |
| **Cover the broken routes by a few columns and a few rows** | 3,700 of 34,816 columns are solved on average, counting any tables that were solved whole |

Broken routes lead to a few destinations or start at a few routers. A row follows from its neighbours' distances to everywhere, and since links are symmetric those are the neighbours' own columns. So both kinds go through the usual vector sweeps, in one narrow table.
New links, of a satellite that returns or an antenna that turns, are followed outwards for as long as they match or beat the old route. Past a quarter of the columns, or eight satellites with new links, the table is solved whole: so is the loss of a host.
What is left is flat: sweeps, the copy, listing suspects, scattering solved columns and choosing ports take 15 to 25% each. The limits of a quarter and of 2% of a column were reasoned, and not tuned.

**Terminals recall.** An extra slot starts from the one before, and a displaced regular slot from its earlier self. A choice stands if its satellite is up, none has returned within reach, and the terminal came from the same one.
Members of cells always choose again, and so do all in a displaced regular slot under `ground` if any link differs.

**The calendar has layers,** and a change's calendar shares the older ones. A layer is made again when the newer ones reach an eighth of it, so the cost is logarithmic on average, though one change in thousands redoes a large layer.
After 20,000 events, 3,000 changes lay under 150 events each. Regions are found once, by the terminals' tree, and kept. With 200 of them a change took 25 ms, which is within that measurement's noise.
With 128 events or more in force, one that is over may be forgotten later than before. If it set a satellite's rate, `epochs.csv` then has other digests than it had, on all hosts alike; no packet's fate depends on it.

**Threads.** Builders are planned from the scenario, which gave that sky one. From its first change on, a run builds on the cores that no forwarding thread has, up to as many as a whole slot needs to fit an epoch.

**The lead stays that of a whole slot.** Hosts agree on a change's epoch before they read it, and it may come while the next regular slot is being built. So extra slots no longer count in that measure.

## Checks

`cost_of_changes_test.cc` compares every table with a whole solution, and every choice with a fresh one, in 60 random scenarios each, with things going down and returning. It counts work in place of timing it.
Three offline runs of 6,400 satellites, with 150 new rates and 15 `down`s each, gave the packets' and the epochs' digests of the program before.

**What failed.** A calendar of several layers cannot list its events, and stops the host if asked. Code that was written at the same time did ask, and a run on several hosts aborted at its second change.

## In real time

`bench/large_sky.py --rates 50 --downs 5` calls `skein event` under that sky, at scale 0.01. Each row is one run, and has the steps above it too.

| on a quiet guest with 32 EPYC cores, for 25 s | changes taken | epochs late | GB |
|---|---|---|---|
| As above, on 16 cores under `perf` | 65 of 1,100 | 10 | 18 |
| Two handshakes for a call in place of three; changes for one epoch wait for each other; tables only three ahead. The same way | 63 of 1,100 | 8 | 10 |
| The same, without `--cores` or `perf` | all | 37 | 15 |

| on three cores of a busy guest, for 42 s at scale 0.0005, with 8 rates and 5 `down`s a second | changes taken | epochs late |
|---|---|---|
| Routes ahead for as long as a whole slot takes; only changed ranges of terminals copied; slabs kept with their table | 233 of 481; the run ended early | 20 |
| **And changes gathered** | all | **0**, though the run was `late` for its releases |

**The aim is still not shown at the full rate.** With all these steps, three runs of 38 s fell on a 32-core guest that waited 260 to 300 seconds of a core for its hypervisor in each.
They had 0, 0 and 2 late epochs, but took only 104, 135 and 715 of 1,815 changes, and 9 to 11 GB. The other calls got no answer in time. One handshake for a call, or several changes in one call, should come next.

**Calls were probably lost** at the host's listener, whose one thread does every handshake. That guest's OpenSSL prefers P-384, which takes several milliseconds.

**Gathering is what keeps time.** A trace of the builder showed that a mended table takes 0.25 to 0.6 s on two threads, but one in fresh memory up to 2.9 s, and that some `down`s need a whole solution. No saving on the usual case covers that.
So from the fifth change in a row, `ChangeSpacing` keeps their epochs apart by 1.5 times what a whole table took. Each change holds up to that much later, and `skein event` says when. Skies whose tables take under two thirds of an epoch are as before.

**Wrong guess.** That three tables ahead were enough. The builder publishes nothing while it builds a regular slot, so the routes must last that long.

## Left

- A slot with `down`s still has a table of its own. Gathering and `most_tables_ahead` bound how many there are, and `check` cannot foresee live ones. Patching a spare table in place needs columns that keep their numbers, which the digest covers. It would save the copy but no memory, since slots that are built ahead need their tables side by side.
- A slot still hashes 200 MB for its digest, which takes about 12 ms.
- A run's first change has the lead of the planned builders, which is several seconds under this sky.
- Hosts that [share a table's rows](a-hosts-share.md) solve them again for a `down`. Many changes were not tried in real time on several hosts.
- A live `handover_to` still looks at each earlier event's times, though it plans only those that hold. A change to a queue looks at each subject that earlier ones named.
