# A link that varies

**Problem.** A study of three transports ran, but its ranking could not be published. The `starlink` preset's rate was constant. Its round trip stepped by 0.35 ms a slot. Its 0.07% of loss,
drawn for each packet, held CUBIC to 20 of 200 Mbit/s, against BBR's 187.

## What the traces say

| LeoReplayer's uplink, slot by slot | | | | | | | | | |
|---|---|---|---|---|---|---|---|---|---|
| Mbit/s | 60.5 | 58.3 | 37.7 | 43.6 | 49.8 | 47.4 | 44.8 | 49.5 | 71.4 |
| mean round trip, ms | 20.0 | 21.8 | 23.8 | 21.1 | 22.9 | 19.0 | 20.0 | 20.0 | 21.1 |

Nine values give a mean and a spread but no shape, so each draw is even: 34 to 68 Mbit/s, and 0 to 3 ms each way. Over 120 slots the round trip then steps by 2.2 ms on average, against 1.8.
The ping over links between satellites steps by 2 to 37 ms. That was taken to be its route, which the model has already, and was not fitted.

With the steps added, 98% of round trips spanned 14.7 ms against the trace's 12: the old jitter had been fitted to a span that included them. It went from 10 and 4 ms to 7 and 3, and the span is 11.3.

## The keys

| considered | why not |
|---|---|
| A spread round `up_rate`, as a share | `up_rate = "5 Mbit/s"` over the preset would no longer mean 5 Mbit/s. The least delay, on which lookaheads rest, would no longer be `access_delay` |
| A range in the key itself | Elsewhere, as in `time.offset`, a range is drawn once for each seed |
| A generated trace | Only endpoints follow traces |

So each has a `_max`, as `outage` has. The old key is the least value, and every bound that rested on it still holds. Only the longest wait and the edge's sizing needed the greatest.
A key that is given alone withdraws its `_max`. The draws are added where events are applied to a terminal's link, so the engine, the edge, the API, `path` and `check` all got them from one function.

## Bursts

A Gilbert-Elliott chain steps with each packet. Its state would have to follow a downlink from host to host, and a burst would last longer the lighter the flow. Instead time is cut into spans, and each is lost whole
with the link's chance of loss. That needs no state, and keeps the share.

The ping trace has nine losses away from boundaries: eight of one packet and one of two, 15 ms apart. One in nine suggests bursts of 6 ms, but it is one event. So the length was chosen by TCP's downloads, in Mbit/s, with the wider jitter:

| burst | CUBIC | BBR | runs |
|---|---|---|---|
| none | 17 | 146 | 3 |
| 200 us | 24 | 149 | 5 |
| 500 us | 38 | 149 | 5 |
| 6 ms | 137 | 146 | 3 |
| a real terminal in 2023 (WirelessMoves) | about 20 | 120 to 150 | |

The wrong guess was that CUBIC's low figure was the fault. The one measurement found has it as low, at a fifth or a sixth of BBR's. 200 us gives that ratio. So one fitted number still decides how far CUBIC trails, and the manual says to vary it.
The same terminal's CUBIC upload is 5 to 6 Mbit/s, and the preset's is 29. Matching it would take far more loss than the ping trace has, so that was left as a miss.

One upload read 0. Its full queue was still draining when the run ended, and iperf3 gives no total then. The script now waits longer, and refuses a flow with an error.

## Phase, offsets and gaps

`handover.phase` only shortens the first slot, so everything that asks the calendar follows. An offset is applied when the scenario is read, and a drawn one is written into the resolved scenario, so a replay needs nothing.
A trace and a track share one draw, since a drive records both.

A trace has thousands of gaps of a millisecond or two. LeoReplayer's longest ordinary one is 24 ms and its shortest handover 59, but a slower link's would differ, so `notice_gaps` takes the least length and has no default.
A traced endpoint's own changes of satellite do it no harm, and to announce them would be false alarms. They are only recorded.

## Checking it

The reference model agrees with the engine packet for packet in 42 more seeded scenarios on 1 to 5 hosts. It shares the code that draws a slot's values, so that has tests of its own.
A real-time run on three hosts with the preset, a drawn phase and a shifted trace replayed identically. Halyard's digest did not change.
