# One scheduler, and why it sleeps between machines

[A scheduler of one rule](one-rule.md) replaced the way in which these threads choose their work.

**Problem.** A host had polling workers, one to four polling edge threads, three network threads and a thread that only yielded. On 8 cores that left two or three workers, where a lone machine had five. Each hand-over between them had its own
bell, eventfd or rule for covering a stall. With [watermarks](exact-order.md) it got worse: any of those threads, stalled, now stopped all the others.

**Chosen** (af8bd7e). Everything that must keep time is a worker or a `Task`, and any of the scheduler's threads may take any of them. There are no bells. A thread with no worker is added when a core is spare, and workers
then take a task only once it has been neglected for 120 µs.

On one host this cost nothing that shows: offline hops a second were the same as 9bb883b's, and one TCP flow reached 5.14 Gbit/s against 5.06. Its p99 error rose from 77 to 116 µs.

**Polling makes the network slow.** We took the long tail between machines for the network's own. `bench/baselines/bare_network.cc` sends between all pairs of eight machines, with no skein, beside threads that do what workers do:

| beside it, on 8 cores | messages over 2 ms later than the quickest |
|---|---|
| nothing | 0.02 to 0.25% |
| 5 polling threads, and the sender | 1 to 3% |
| 7 polling threads | 14 to 28% |
| those, with `SCHED_IDLE` or yielding | the same |
| threads that sleep until the next window | 0.1 to 0.5% |

A packet wakes a kernel thread or the tunnel's process, often on a core where a thread polls, and waits there. So between machines the scheduler sleeps. In skein itself, polling had 18% of real packets late, and sleeping 1.4 to 7.6%.
The thread that sends frames also keeps its ordinary priority, since it wakes those threads on its own core.

**Wrong guesses.** That `SCHED_IDLE` or yielding would get a polling thread out of the way. And that steering an endpoint's stack to an application core is always a gain: on Halyard the wait for that core made 0.03 to 0.1% of real packets late,
so it is now used only where an endpoint has over 500 Mbit/s (14c30f8).

**On one host it is no gain.** Beside 0.1.0, in turns on a 32-core EPYC guest with `--cores 0-15`, three runs of 12 s, late releases in %:

| scale | cca3460 | 0.1.0 |
|---|---|---|
| 0.6 | 0, 0.002, 0.003 | 0.005, 0.002, 0 |
| 1 | 0.065, 0.063, 0.18 | 0.19, 0.035, 0 |
| 1.4 | 87, 90, 9.2 | 1.4, 1.6, 0.16 |

Both had 14 workers. So near its limit that build was worse, though offline it is 1.12 times as fast. A build from before 14c30f8 had 0.8 to 2.7% of real packets late at scale 0.55, on an overloaded guest; with steering off that is 0.004% or less.

A profile at scale 1.3 had a fifth of the time in polling while 18% of releases were late: all were waiting for one. The worker that was behind still took neglected tasks, and a send runs an endpoint's whole network stack.
Six runs of 6 s of each, in this order, at scale 1.2 (33d4e29 has the variants):

| variant | late releases, % |
|---|---|
| as it was | 10, 2.7, 3.9, 80, 16, 56 |
| **a worker that is behind takes no task, and one that waits only after 500 µs** (a49e8f5) | 1.3, 2.0, 1.0, 2.0, 3.0, 0.98 |
| that, and polling less often | 2.1, 3.1, 4.2, 4.1, 3.3, 0.10 |
| as it was, with 15 workers and no thread for tasks | 3.1, 12, 55, 1.4, 1.7, 0.87 |

The wrong guess was that letting any thread take any task is free. The runs between machines in [frames.md](frames.md) predate this change.

After it, in turns on a Zen 3 at scale 0.8 for 60 s, both versions were `valid` with three seeds. 0.1.0 had 0.023, 0.051 and 0.008% of releases late, and 0.002, 0.06 and 0% of real packets.
This version's real packets were 0.07 to 0.08% late in all three, which is close to the limit and too even to be noise. The cause is not known.

**A thread that dozes is no help.** Two lightly loaded hosts with a 0.45 ms link between them fell 5 s behind on an idle machine. Each waited for a frame that its peer's worker had left to a sleeping thread.
We had put that case's `late` down to a busy machine. Workers now leave tasks only to a thread that naps or polls, and for 500 µs only to one that polls. The same run has no release late to speak of.
