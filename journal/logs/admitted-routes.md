# What was admitted of routes, traces and live events

A model found each by reading the project's documents.

| admitted | outcome |
|---|---|
| Under `balance`, `equal_cost` thins `along` load | [Fixed](../bugs/ties-thin-balanced-along-load.md) |
| The balancer takes ties to split evenly | [Fixed](../bugs/balancer-takes-ties-as-even.md) |
| `check` ignores next hops for an `along` server at a PoP | [Fixed](../bugs/along-ignores-next-hops-to-a-pop.md) |
| Under `capacity`, an event's rate gives other routes than the scenario's | [Fixed](../bugs/antennas-ignore-an-events-rate.md) |
| A trace's hole holds the row before | [Refused where holes add up](../bugs/short-holes-hide-outages.md) |
| `--set` of a rate does nothing under a trace | [Refused](../bugs/rate-that-is-set-under-a-trace.md) |
| A catalogue's later pair keeps an ended row's rate | [Fixed](../bugs/later-partners-keep-a-rows-rate.md) |
| A packet overtakes another after a short `down` | [Fixed](../bugs/overtaking-after-a-short-down.md), but [open](../bugs/overtaking-on-a-link-that-orders-may-cut.md) with a controller and `in_flight = "drop"` |
| Live and planned events differ on a group | [Open](../bugs/live-fade-past-a-minutes-queue.md), where a queue lasts over 60 s. The other 470 of 472 pairs of runs had equal digests, with bursts and long queues on satellites |
| Live and planned events may differ under `balance` | No bug now. The balancer foresees no event that has not begun. 24 random rates and failures, of links, satellites and groups, gave equal digests |
| A traced link's rate in a cell is 2.5% out | [Fixed before](../bugs/traced-rate-in-short-epochs.md). In 48 runs with epochs of 1 to 100 ms, the mean was within 0.5% of what the link carried. One epoch's rate can pass the cell's, since two packets that have had their turns leave as a burst begins. To cap it would put the mean up to 92% under what is carried |
