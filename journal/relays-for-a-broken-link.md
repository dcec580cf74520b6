# Relays for a broken link

**The problem.** Detours carried frames round a broken link, yet after 2.3 s the pair was cut and one of them lost its satellites. Heartbeats took no detour.
Keeping the pair is not enough: changes, the end of the run and mirrors need the other three streams, and detours stop at 32 MiB outstanding.

| option | judged |
|---|---|
| Count a third host's word as a sign of life | The first change, and the end of the run, would wait for ever |
| Detours for all four streams | Numbers, receipts and a kept copy of every message on each stream. The direct way would no longer be the one relied on, and its backlog would grow without limit |
| **Move the streams to sockets that a third host passes on** | Chosen. Streams could already change socket within their TLS session, so nothing above the socket knows. The relay is 80 lines, and needs no part in the run |

Only the last was built. Detours still cover the first half second, and stalls too short to be worth a handshake.

Three hosts with clocks apart, at 10,000 packets a second, had one link cut for 17 s. Before, 66% of real packets were lost in each second from the fourth on. Now none is, and the worst in each second is 3 to 8 ms late, against 4 before the cut.

**The trap.** A stream forgets what the other kernel has acknowledged. Through a relay that is the relay's kernel, so the relay's death would leave a hole, and lose a second host.
Receipts from end to end would mend that at a cost to every stream. Instead the relay's buffers are bounded, and a relayed stream keeps 3 MiB more. The reader already skips what it has.

**Limits.** At first a host was still lost by [a reset](bugs/reset-loses-a-host-despite-a-relay.md), or by [a firewall that dropped one stream](bugs/firewalled-stream-loses-a-host.md).
A relay is one hop. A peer that wakes from a stall can answer a relayed probe first; the streams then go round for up to a second. That happened 14 times in 500 seeds of the world `stalls`.

**Tests.** `tests/system/test_broken_link.py`, and the simulator's world `links`. The older tests of a lost link now also keep new calls from reaching the other hosts, and assert what they did before.
