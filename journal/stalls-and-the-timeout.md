# Stalls, and the timeout as a setting

**The problem.** A host that stood still for 2 s left its run, whether or not anybody had given it up. So a stall of the only host, or of all, ended the run.
The 2 s was fixed, and nine other waits were written as numbers that followed from it. A longer one was no use anyway: at 5 s behind, the hosts that were waiting stopped the run.

## Whether a host that wakes may go on

| option | outcome |
|---|---|
| Never (before) | Safe, but it ends runs that nobody else is carrying on |
| Always, and treat it as a partition | Not built. Two paused hosts of three would wake as the majority, after the third had reported them down and perhaps saved the result |
| Only if every peer has kept it | Not built. One death during a stall of all would still end the run |
| If a majority has kept it, and the times in a lost peer's last heartbeat show no wait of a whole timeout | Failed 1 of 1,000 seeds of `runs`. After a cut just before the stall, the peer had been counting for 0.7 s longer than its heartbeat showed |
| The same, and no lost peer was overdue as the stall began | A wrong guess. That seed still failed, since the backlog that is read on waking hides what was overdue. And 7 of 1,000 seeds of `stalls` now lost healthy hosts |
| **If a majority has kept it, and no lost peer had said that it was about to give it up** | Chosen. One flag in the heartbeat replaces both guesses |

Until it knows, the host's threads wait inside `Fence::is_open`. So the engine and the edge did not change, and a release still costs one comparison. The fence looks at the lease once a millisecond.

A host that is also cut off, or frozen whole, may never get the warning. In 1 of 2,500 seeds of `timeouts`, such a host went on with a peer that had stalled too, and the one that had given it up was down instead.
So a silent peer that another host still hears counts as having given it up. Applied to closed connections too, that lost a healthy host in 2 of 2,500 seeds of `stalls`, where one shut down as all woke.
A frozen host that has lost every peer has no majority, and leaves. Several on one machine that are a majority go on, as one side of a partition.

## A host's own stall

Before, the heartbeats that a peer had sent during the stall counted as signs of life. That needed an estimate of the peer's clock, and did nothing for a frozen machine or for a peer that had stalled too.
Now silence is counted in the time for which the judge ran. It is less code, and a stall of all needs no case of its own.

The price: a host that stalls for 1.9 s just as a peer dies reports that after 4.2 s, not 2.3. Hosts that are awake report it on time.
The result's exact span ends earlier by the same stalls (`record/silence.cc`).

## Falling behind

| option | why not |
|---|---|
| Raise the limit to the timeout plus 3 s | An overloaded run with a timeout of 60 s would go on for minutes |
| Forgive all lag at each stall | Brief suspicions on an overloaded machine would keep it from ever stopping |
| Excuse every gap | Hosts that get their cores in turns of 0.2 s cannot keep pace, and must stop |
| **Excuse the length of stalls of 1 s or more and of waits for a suspected peer, until it is made up** | Chosen |

## How fast it catches up

Stalls of 15 s, of one host alone, of all three, and of one of three with a timeout of 30 s, at 21,000 packets a second in exact and loose order: nothing was lost, and no packet sent in the second full second after the stall was 50 ms late.

Between machines the network sets the pace. Two hosts with 1.3 ms each way caught up at 1.72 times the clock, or 1.55 with 1,000 real packets a second; offline they made 1.38.
Seven virtual machines with up to 2 ms, three of them short of cores, kept a lag of 17 s for 13 s. A cap that ties the pace to the clock was suspected, and not found.

**Tests.** `tests/system/test_stalls.py`, `membership_test.cc`, and the simulator's worlds `timeouts` and `stalls`.
