# Saying during a run which side is down

**Problem.** With h0 cut off from four others, `status` asked h0 and said that the four were down. The result said that h0 was. From
inside one side, a partition and the death of the other side look the same.

**Options.**
1. A host in a minority calls itself down. Wrong when the majority has really died, and the run goes on without it. Not built.
2. The client watches through the host that has lost the fewest. Wrong for two equal halves, where the result has all four down, and
   for a host cut from only some. Not built.
3. The client asks the hosts that are out of its host's reach, and passes their answers on. That host then applies the result's own
   rule, `find_sides`, to the same facts.

**Chosen.** 3. The client starts asking at 1 s of silence, so the wait for a dead host is over before the loss is due.

**A part of a fault blames the wrong side.** Hosts give each other up some milliseconds apart. If h2 of {h2, h3, h4} is the first to
lose h0 and h1, the largest group is for a moment {h0, h1, h3, h4}, and h2 is shown down.

| try | outcome |
|---|---|
| A host gives up all its silent peers together | Does nothing for the skew between hosts. In d87a449, gone in bc25ae7 |
| Links count as broken from 1 s of silence | The simulator failed 18 of 300 seeds. In several, a later and harmless cut of 1.5 s made healthy hosts look down |
| Links count as broken from 2.15 s | Chosen. A harmless cut is over by then, and the word has 150 ms to spread |

**Found in the result's own rule.** In about one seed in 10,000, a host was cut off and then died, and the survivors had a broken link of their own, so
that two groups tied. Every loss then counted, the dead host's too, and the result had a healthy host down. A dead host's word no longer counts against a live one.

**Missed by the simulator.** Its hosts answered for ever. On a real cluster the majority finished and went idle while h0 spent 6 s
trying to save, and a new `skein status` named the wrong four again. An idle host now gives its last word on its last run. And when h0
went idle between the client's survey and its next question, the client fell back on the survey's answer, which had no word from the other side. It now surveys again.

**Ties.** At first two equal halves were both down. But a result that is saved while they are apart is one half's, with only the other down, so it differed from `status`.
Now the half with the earliest host is up, and the client asks the side that is up for the result first. The simulator then failed 51 of 20,000 seeds: the last word of a host that had just died
won a tie for it. So a word that knows nothing of the fault decides nothing.

**Two seeds of 100,000.** In 10872 three hosts that had not started made a majority, and then gave up. Such hosts now take no side. In 20274 one of two hosts lost the other, finished and died.
The survivor cannot tell that from a plain death, so no `status` could match a result made from both parts. But the dead host's end had reached no live one, so a real result would not have had it. The world
then left such an end out, which hid a real difference: see [below](#a-host-that-finished-and-died).

**Limits.** No status can foresee the next fault. A client cannot tell a paused host on the other side from a dead one. And news of a
loss can wait behind TCP's back-off after another outage.

## Broken links that split nothing

The only groups tried were each host with the peers that it had kept. With h0-h1 and h2-h3 broken, none of those holds together, so all four hosts were down, and the result took the longest log:
that of a fifth host, cut off earlier, which lacked an answered event. The simulator had such seeds, but never asked that some host be up.

The group is now found exactly, as a maximum independent set of the broken links. A greedy choice was not built, since the manual promises the largest. The search splits into components, branches on the host with the most
broken links, and remembers its answers. Five random graphs of 64 hosts, with 2 to 75% of the links broken, take 10 ms together.

A new check then failed 2 of 12,000 seeds: routes avoided a host that the result had up. One cut broke three links of h1, and the first to be 2.5 s old was judged alone, which took down its other end. Links now count only
once one is 2.75 s old, and then all that are 2.5 s old do. Separate faults could still take a host's satellites down and later leave it in the largest group: see [that bug](bugs/sides-of-a-partition.md#a-result-has-a-host-up-whose-satellites-were-down).

## A host that finished and died

h0 and h1 lose each other, h0 finishes and dies, and `status` has h0 down. If h0's part turned up in time, by a restart or by a copy made before it died, h0 won the tie in the result.

| option | |
|---|---|
| A restarted host gives its last word from its part | `status` is still wrong until the restart. Not built |
| A restarted host marks its part | Misses the copy made before it died. Not built |
| **The revision lists the hosts that had died since the run** | The store knows who has been in a run since it started. The list is kept only where it can change the sides, so other revisions keep their bytes |

The price is that the result then has the survivor's log. That is the manual's side that came to be the largest through later losses.

Adding the dead side's answered events to that log was not built: the survivor's packets never met them, so the result would not replay. They are comments in `scenario.toml`, with a warning.
If no part of that side can be reached, nothing knows of them.

## Traffic that both sides carry

The outside check found 786 M synthetic packets in a result whose scenario offers 469 M. Each side of a partition takes over the terminals that it can serve, and the summary added both.
The side that is down now counts as a dead host does, to its last whole second. We cut at its own record of the loss, not at `down_at_ns`: an engine that stalled at the cut
can take terminals over at a run time before the loss's. Stopping that side's traffic was not an option, since neither side knows which of them the result will call down.
