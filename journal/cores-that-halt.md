# Cores that halt

**Problem.** Runs of 30 s on 16 cores were `late` where runs of 4 s were `valid`. The hypervisor took 6 to 8 s from them, and nine in ten of their late packets had waited for their receiver's core.
skein's own threads, which poll, had lost little. The demo on two cores, whose threads nap, lost up to 1.1 s in 20.

## How it was known

Two threads, each on a core of a 32-core Zen 5 guest, noted every gap of over 1 ms for 8 s. This is the share of time for which a packet would have been late, where the verdict allows 0.1%.

| they | each thread, % | both at once |
|---|---|---|
| Poll | 0, 0, 0, 0 | 0, 0 |
| Nap for 50 µs | 0.01, 0.18 | 0 |
| Nap for 100 µs | 0.01, 0.04 | 0 |
| Nap for 250 µs | 0.43, 0.20, 0.30, 0.42 | 0, 0.03 |

So nearly all that the hypervisor took was the wait of a core that had halted, and was to wake. The earlier floors had been measured with threads that poll.

## Options

| option | |
|---|---|
| Forwarding threads that poll | The demo has three on two cores. And a receiver's core runs none |
| Shorter naps | No cure, by the table, and each wake-up costs the demo 10 µs or more |
| `/dev/cpu_dma_latency`, or the kernel's `idle=poll` | They need root, and change the whole machine. Not tried |
| A second thread that moves a stalled one | [It made the demo later](demo-on-two-cores.md) |
| **A thread on each core that polls at the least priority** | Chosen, for the cores that endpoints are steered to |

With autogroups a thread's priority counts only in its session, so the pollers are a process with a session of its own, at nice 19. They also yield. Eight demos ran side by side, with the pollers in a session of nice 0:

| | stolen, ms | real packets late, of 38,000 |
|---|---|---|
| No pollers | 180, 140, 150 | 170, 123, 158 |
| Pollers that do not yield | 10, 0 | 231, 542 |
| Pollers that yield | 0, 0, 10 | 91, 63, 160 |

On a Zen 3 guest whose host was far overloaded, 24 demos lost 10 to 16 s each. Eight beside them with pollers lost 1.4 to 5.8 s, and had 1,000 to 7,100 packets late against 7,500 to 18,400.
There 112 downloads lost as much with pollers as without, since the guest as a whole had no more to get.

## As built

On a quiet 32-core Zen 3 guest, with a switch for the pollers. Sixty downloads had `--cores 0-15` for 30 s, at 870,000 to 910,000 packets a second:

| | real packets late, % | p99 error, µs |
|---|---|---|
| No pollers, seed 1 | 1.4 | 1,257 |
| Pollers, seed 1, in two runs | 0.16, 0.053 | 362, 331 |
| Seeds 2 and 3 | 0.82, 0.023 | 455, 322 |

The second run of seed 1 had the kernel cut large sends. Eight downloads on four cores were `valid` with pollers and without, since nothing was stolen.

**They were taken out again for the demo.** Four demos with pollers ran beside four without, in four rounds:

| stolen from those without, ms | real packets late without pollers | with |
|---|---|---|
| 10 to 40 | 6, 12, 12, 15 | 45, 53, 100, 107 |
| 40 to 70 | 9, 14, 16, 16 | 40, 85, 132, 146 |
| 180 to 210 | 46, 55, 58, 71 | 25, 52, 56, 129 |
| 510 to 550 | 346, 416, 419, 419 | 35, 117, 132, 141 |

The limit is 38. So they spoilt the runs that could be `valid`, and made none of the others so. The likely cause is that a thread which has had more than its share must wait behind even the least of others, where on an empty core it runs at once.

**Wrong guess.** That the demo would gain most, since it lost most.

**The price.** Those cores look busy, and use power or a provider's credits for as long as the run lasts. So it is done only on cores that a hypervisor has taken time from, and never under a quota.
A program in another cgroup with a processor weight of its own could lose up to half of such a core. That was not measured.
Between machines it is not done, since [polling delayed the network there](one-scheduler.md).
