# An outage of under 2 s must lose no host

**Problem.** The docs promised that, and a cut of 1.55 s between two hosts lost both. Heartbeats went over TCP, and 2 s without one
cut the peer. But TCP retransmits about 0.2, 0.6, 1.5 and 3.1 s into an outage, so any outage past the third try is 3.1 s of silence.
A loss must still be reported within 3 s, so waiting longer was no answer. Users have stock kernels and no root.

**Method.** 80 bytes every 5 ms over loopback in a network namespace, with nftables dropping everything for a while. The
figure is the longest gap at the receiver, in seconds. One run each.

| outage | plain TCP | `TCP_THIN_LINEAR_TIMEOUTS` | the same, with at most 3 segments in flight |
|---|---|---|---|
| 1.20 | 1.47 | 1.47 | 1.50 |
| 1.55 | 3.14 | 3.14 | 3.14 |
| 1.82 | 3.13 | 3.13 | 3.16 |
| 1.95 | 3.23 | 3.13 | 3.16 |

**Options.**
1. Linear timeouts for thin streams. It looked like one line, and changed nothing in the table. We did not find out why. The kernel
   also limits it to six tries, which would not reach 2 s.
2. `TCP_RTO_MAX_MS`. It needs Linux 6.15. Not built.
3. Heartbeats over UDP. They need their own authentication, and a cluster whose firewall opens only the documented TCP port would
   lose every host. Not built.
4. One spare connection, first used at 2 s of silence. It has no back-off, but it is one try: a second outage at that instant loses
   the host. Not built.
5. Probes: a new connection every 100 ms while heartbeats are overdue. Same port, same credentials, and no cost while all is well.

**Chosen.** 5. The limit went from 2 to 2.3 s: 100 ms since the last sign of life, 100 ms to the next, and its three round trips. Cuts of
1.64, 1.66 and 1.78 s then lost nobody. Each probe has its own thread, because one whose SYN was lost waits a second for its own retransmission.

**Only a round trip counts.** At first a heartbeat counted from when it was sent. The system test of a one-way cut then failed once: the host that could
still hear had not lost its peer after 3.1 s, though the peer had lost it at 2.3 s. TCP goes on sending for a while without acknowledgements, and the
extra 0.3 s had used up the slack. Now a heartbeat counts from when the heartbeat that it echoes was sent. That also keeps a host that wakes from a
pause from taking an old heartbeat for a new one.

**The run's own connections** still waited for their retransmission. Cuts of 1.8, 1.0 and 1.4 s that hit the tries at 1.5, 3.1 and 6.3 s stopped a run as 5 s behind, and then lost a host.

| option | |
|---|---|
| Excuse the wait: stretch the limits on being behind and on a stalled connection | Three limits to patch, and packets still wait up to 12 s. Not built |
| Number and replay every stream's messages | A copy and a receipt for each, on three streams. Not built |
| **Move the TLS records to a new socket** | The kernel already knows what was acknowledged, and the other end's kernel holds that. Nothing above the socket changes |

A sender keeps its records until `SIOCOUTQ` shows them acknowledged, which costs one system call for each 64 kB. The answerer goes on with the old socket until the dialer has written on the new one: a cut can
come between the answer and its arrival. Streams move only after 1 s without heartbeats, since a move sends again all that is outstanding, and on a link that is merely full that would feed the jam.
With the same three cuts the run is now exact, and delivers every real packet.

**Wrong at first.** The send time was worked out with the clock's offset, which is taken as 0 for a peer with this kernel's boot id
until a round trip contradicts it. In time namespaces the first heartbeat so looked two hours old, and no run started.

## Short pauses of two hosts lost one

**Found by** an independent check run by a model.

**How it showed.** One host stood still for 1.5 s, and just before it woke another did for 1.3 s. The second was lost, as "silent for 2 s".

**Cause.** Only a round trip is a sign of life, and none begins while a host stands still. So it counted its own stall as its peer's silence, although that peer's heartbeats lay waiting in its socket.

| considered | |
|---|---|
| Stop the count during a host's own stall | A peer that died as a stall of 1.9 s began would be lost after 4.2 s, and promise 5 allows 3 |
| Take any heartbeat for a sign of life | One end of a one-way cut would not notice it |
| **Count a heartbeat that was sent during the stall, from when it was sent** | A dead peer sends none, so it is lost as soon as before |

**Fix.** The last; the others were not built. Such a heartbeat must echo one from just before the stall, or the peer had already stopped hearing. Earlier echoes bound the difference of the two clocks, which dates it.
The first tick after a stall also gives up only on peers that were overdue before it, since a stall may fall between the reading and the tick.

The simulator had kept short faults 250 ms apart, and so never saw this. Its new world `pauses` overlaps them.

| | `pauses`, of seeds 0 to 999 | `runs` |
|---|---|---|
| Before | 392 failed | |
| First try | 24 failed | 8 failed |
| Now | None, to seed 9,999 | None, to seed 29,999 |

**The first try had two faults.** It dated a heartbeat by how long its own echo had been held. But a peer that has itself just stalled reads that echo late, so the date came out too early.
And it allowed the usual 2.3 s from that date. In a one-way cut that begins during the stall, TCP goes on sending for 0.6 s, so the loss was recorded after 2.9 s where the simulator allows 2.8.
A peer that has only paused needs no time for probes, so it now gets 2 s and two heartbeats.

**What is left.** A machine that is frozen with its kernel acknowledges nothing, so TCP soon stops sending to it. If its peer is frozen too before it wakes, it has no word of that peer, and cannot tell it from one that died.
That is a cut as well as a pause, and cuts add up. This was reasoned, and not run.

**Tests.** `AStalledMember` in `membership_test.cc`, and `test_short_pauses_of_two_hosts_do_not_add_up` in `tests/system/test_host_loss.py`.
