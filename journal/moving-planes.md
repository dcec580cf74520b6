# Moving planes during a run

**Problem.** In exact order every host waits for the slowest. Machines differ up to twofold and drift within minutes, and a probe before the start follows none of that.
[An earlier entry](balancing-hosts.md) put moves off for three costs: a pause at each move, uplinks that are booked ahead, and a lost host's satellites being a function of time.
An access delay now hides a short pause.

## The mechanism

Each satellite's host is in the slot. Packets are routed only into settled slots, so they reach the new host by themselves, and every host already follows every flow. Only queues move.

| choice | instead of, not built | why |
|---|---|---|
| Unsettled slots are given their new hosts in place | Building them again, as for an event | That makes a new version of the sky, which packets can see. It would also cost the slow host two slots' routes |
| Queues go in frames of their own, and the new host waits for the last | Crossings that no packet can be, as for a handoff | A queue's end does not fit a crossing, and a watermark cannot say when births may be drawn |
| Uplinks go first, when the old slot's last births are drawn | One shipment | The new host would draw 50 ms of births while all wait |
| The same | Both hosts booking the uplinks for a while before | Their states agree only once a queue has emptied, which nothing bounds |
| The first host proposes a whole placement | Each host working it out from agreed loads | The search takes 25 to 45 ms, and packets would be held meanwhile |

A host that gains planes is promised nothing past the slot's start until the sender has finished the old slot, since any link may now end on it. A loss calls off a move that is still to come, so the
satellites that go down are those that the log gives the lost host. Nothing moves after a loss, as the forecast knows nothing of the hole. With slots of 15 s, a move waits up to that long.

**Checked.** The oracle tests move random runs of satellites at most slots. Leaving out the uplinks, downlinks, satellites' buckets or links fails 9, 17, 9 and 19 of 36 of them. Leaving out which downlinks are
watched fails 1 of 168. The simulator's 3,000 seeds of `changes` made 6,328 moves. System tests kill or cut off either host once a move is agreed, between its shipments and after it.

## The rule

A host's speed is the work that it counted over the time that it needed, in the better of its last two seconds. So neither a heavy slot nor one stall moves anything.

Halyard with 6 ms of access delay, in exact order, on seven 8-core guests; an eighth did not start. From about the seventh second, a real-time thread on each core of one guest took 250 µs of every 500.
That left it a half to a third of its speed, as skein measured it. Runs were made in turns, of 18 to 24 s. Stolen time is the most on any host, in cores.

| commit, scale | moves | real packets late, % | furthest behind, ms | stolen |
|---|---|---|---|---|
| Just before `75c52ff`, 1.5 | on | 11, 0.72 | 339, 38 | 0.01, 0.04 |
| | off | 55, 49 | 2,575, 768 | 0.04, 0.04 |
| `75c52ff`, 1.5 | on | 1.6, 0.82, 1.4 | 50, 34, 26 | 0.07, 0.04, 0.02 |
| | off | 0.22, 9.1 | 17, 42 | 0.02, 0.03 |
| **`4aff1d0`, 1.3** | **on** | **0.27, 0.39, 1.8** | 19, 79, 23 | 0.01 each |
| | off | 1.8, 46, 0.39 | 44, 445, 22 | 0.01, 0.03, 0.01 |
| `4aff1d0`, 2.2 | on | 50, 49 | 1,932, 3,466 | 0.01, 0.06 |
| | off | 48, 40 | 1,017, 2,607 | 0.01, 0.01 |
| `82bdd93`, 2 | on, as kept | 12, 65, 26 | 106, 2,514, 270 | 0, 0.01, 0.01 |
| | on, with fixed work | 30, 68, 21 | 769, 2,191, 507 | 0.01, 0.02, 0.01 |
| `82bdd93`, 1.3 | on, with fixed work | 13, 2.5, 0.18 | 344, 50, 24 | 0.01, 0.02, 0.02 |
| | off | 30, 0.61, 0.22 | 142, 19, 23 | 0.01, 0.02, 0.01 |

Three more runs were stopped part of the way, to change the program.

Scale 1.3 is half of the target load for seven machines. There, in all six runs with moves, the first move away from the slow host came within 5 s. Five runs then had 1 to 3% of releases late in most seconds,
against 1 to 2% before the slowdown. The sixth stayed at 2 to 18%. Without moves, two runs of six ended with every release late, and four limped on at 1 to 26%. None of the twelve was `usable` as a whole:
the seconds before a move are late.

**Missed.**
- At scale 2, a run took 8 to 10 s to catch up, or had not after 15 s. At 2.2 moves did not help. With a fifth of its planes left, the slow host was still 80% busy: windows and frames cost it the same, whatever it runs.
- Evening out machines gained nothing that could be measured. Offline at scale 4, with none slowed, runs made 74.1 and 74.0 M packets/s with moves and 73.6 and 76.3 without, with the same digest. The probe had already
  done that work: they moved planes once between them. An earlier run, with a noisier guest, moved three times and made 73.2.

A run at scale 0.7 with none slowed moved nothing, and was `usable`. One at 1.5 that moved twice had all 253,528 real packets and the digest of its replay.

**Wrong guesses.**
- That a host which has shed planes stops seeming slow. Its fixed work makes it seem slower, so the first rule moved planes every 3 s, long after the run was on time. Now only a host that makes the run late
  is relieved within 20 s of a move.
- That counting this fixed work, as half of the mean host's, would bring a run back sooner. It moved more at once, and was no better.
- That a host which is busy for under 60% of the time has room. One that stands still for half of each second has none, and the tests' slow host was often left alone.
