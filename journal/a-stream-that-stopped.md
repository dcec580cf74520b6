# A stream that stopped until traffic ended

**Problem.** After a pause of 0.3 s, 170,000 synthetic packets a second once [stopped on their way to a host](logs/promise-checks.md#at-full-load)
for 17 s. It came back with no pause: 160,000 a second, one pair's share, from second 5 of a run until 0.5 s after its end.

**Ruled out, by reading.** A lost wake-up: the lane polls by level, and writes on every tick. Bytes left inside TLS: reading stops only
when the socket is empty. Starvation in `Border` or an `Outbox`: one call moves 8,192 crossings for each worker, and those queues are not
per pair at the receiver.

**The clue** was the end. A blocked sender's own traffic ending changes nothing for it; the *other* direction's ending does.

**Cause.** With an MTU of 60,000, the receiver's window sometimes settled at 59,392 bytes, and a segment is 59,948. While the sender keeps
up, its segments are small. After any hiccup its queue holds a full one, which does not fit. Linux sends part of a segment only when
the persist timer runs out, after 200 ms, and restarts that timer whenever a packet arrives. Batches arrive every 0.75 ms.
`TCP_USER_TIMEOUT` had not ended the 17 s stall either. `ss`, run once a second on eight machines, caught it five times in twelve runs:

```
timer:(persist,200ms,0) mss:59948 lastsnd:1120 lastrcv:4 notsent:1941154 snd_wnd:59392
```

**Wrong guess.** The window had been suspected, and was cleared because 384 paused connections all resumed. The fault needs traffic the other
way and a shrunken window, and 320 fresh two-way connections did not shrink theirs either. `SO_RCVBUF` on a warm connection does it every time.

| option | verdict |
|---|---|
| A connection for each direction | The timer would run out, but each segment would still wait 200 ms. Not built |
| `TCP_MAXSEG` | Must be set before connecting, and splits batches that are no danger. Not built |
| End a segment with `MSG_EOR` after 12 to 24 kB | Chosen, for every connection. A batch under 12 kB is still one `send` |
| Start with a 2 MB receive buffer, through `SO_RCVLOWAT` | Chosen too, for the packet streams, since nothing promises a window of 24 kB |

**Checked.** `AWindowSmallerThanASegmentDoesNotStopASenderThatIsBeingSentTo` hangs without the change. On seven of the machines `ss` saw no
persist timer in the next 24 minutes of runs.
