# Logs as they are stated

**Problem.** Up to format 10, holes were guessed from a table's pace, by six rules that had each mended the one before. They still missed the commonest log. `ping -D` stamps arrivals, so its steps are uneven: a log that lacked 243 of 6,100 numbers lost nothing, and a spike of 300 ms lasted 3 ms. A log that ended early held its last sample in silence.

**The rule now.** A log has a hole wherever a column skips a value that was due, by its sequence numbers or else by its step. The scenario must say what a hole or an early end means.

## A real log

It has 10,000 replies from a Starlink terminal, in 154 s. A packet went up the link every 10 ms, offline, with `trace_holes = "outage"`.

| | median, ms | 99% | 99.9% | lost |
|---|---|---|---|---|
| The log, with half of each round trip | 75.5 | 108.5 | 173.5 | 3.26% |
| 0.5.1, from a table of it | 74.5 | 107.5 | 108.5 | 4.68% |
| Now, from that table with `trace_times = "arrival"`, or from ping's own output | 76.0 | 108.5 | 173.5 | 3.46% |

The log's share is of pings, and the replay's is of time. The pings were 2 to 36 ms apart.

## Options

Only the chosen ones were built.

| question | option | |
|---|---|---|
| Sending or arrival | Take whichever is steadier | It is a guess where the two are close, and `ping -A` sends as replies arrive |
| | Always ask | Refuses every table of delays that 0.5.1 read rightly |
| | Sending, and refuse if arrival is steadier | Chosen. Ping's own output needs no key |
| The step, without numbers | Search for a hidden pace, as before | It made outages of merged logs |
| | The median | Wrong once half of the rows are missing |
| | The median if most steps keep it, or else `trace_step` | Chosen |
| A missing number | Is lost, with no key | A log that was thinned to every tenth row would lose 90% in silence |
| | Needs `trace_holes`, as any hole does | Chosen |
| Which tables may not end early | All | Breaks the manual's own typed tables, whose last row is meant to hold |
| | Those with dates, numbers or over ten rows | Chosen. Ten is arbitrary, and a shorter undated log still holds. Any track of two points or more counts |

Mahimahi's and LeoReplayer's formats repeat by definition. Tables of routes list changes, and rain comes only from events, so neither has an end.

## What it costs

- A long table with a row only for each change now needs `trace_holes = "hold"` and `trace_end`. If it has delays, it may need `trace_times` too, since uneven steps are steadier one way or the other by chance.
- The old guesses could not be deleted, since stored scenarios need them. They are frozen in `migration_holes.cc`.
- A hole loses packets both ways at the same moment. A replayed ping can meet one on its way out or back, so scattered losses cost it more than they did the log. This was so before.

**Wrong guess.** A ping at a table's end was counted as missed a quarter of a step early, to allow for jitter. That made an outage after the last of some slow pings beside a faster rate.
