# A ping log is its probes

**Problem.** [Format 11](logs-as-stated.md) read a log as one unbroken run of replies. Six forms of ordinary log were misread or refused, four of them under `valid`.

| log | measured | format 11 replayed |
|---|---|---|
| Four runs from a loop | 237 ms | 40 ms |
| Stamps in whole seconds | 30% lost | under 2% |
| Outages at both ends | 60% lost | none |
| A pause after a spike | 53 ms | 241 ms |
| `-O`, ended by Ctrl-C | none lost | a dead link |

**The rule.** A log is a list of probes, each with a run, a number, a time of sending, and a reply or none. The trace is built from those alone. The test makes 200 logs from known links, in a random mix of forms, and compares each ping's fate.

Only the chosen options were built.

| question | option | |
|---|---|---|
| A pause | An outage, under `"outage"` | Nearly every real log needs that key for its lost pings, so a sleeping laptop would become a dead link |
| | Always refuse | A day's log with one stall could not be replayed with its losses |
| | Cut it out | The log would fall out of step with its track |
| | The median delay and the share of loss, given `trace_holes` | Chosen. Without the share, `ping -c 10; sleep 60` would dilute its loss sevenfold |
| Coarse stamps | Refuse | The numbers do place the pings |
| | Spread each second's replies evenly over it | An outage that ends late in a second is squeezed into the second before |
| | One straight line through the log | Ping's pace drifts by over a second in a long log |
| | One step from the neighbour, kept within the stamp | Chosen |
| Pings in flight | Trust the totals | Ping counts them as lost |
| | Younger than the longest round trip | Chosen. Ping itself waits by the longest |

**What is still a threshold.** A pause begins 1 s past the 1.75 steps of any other hole. A busy machine, or a full socket in an outage, holds ping up for less. Between two runs, each lost probe stays with its own, and the rest is a pause. A run with no reply has no stamp, and stands for one round of the loop.

**Wrong guess.** The first version treated the gap between two runs as any other, so [lost pings hid a pause](bugs/ping-pause-beside-losses-becomes-an-outage.md).

**What it cannot know.** A run that was interrupted and followed by a sleep has its last pings counted as lost, as ping's totals do. Without headings, the pings that a run lost at its end are not seen.

The old reading is frozen in `migration_pings.cc`, for stored scenarios. It warns where the new one would differ.
