# Three leads on queues

A model followed these from [the checks of 0.5.1](checks-of-0.5.1.md#the-second-checks).

**Runs differ from their replays after a takeover.** [A dead host's queue](../bugs/dead-hosts-queue-goes-on-sending.md) was one cause. With that fixed, a run in exact order lost the host of a full queue of 4 s. Its replay passed. Of the 2,082 later packets that both delivered, none differed in its due time by 1 µs. The run had 409 of its sender's packets as `host_lost`, which a replay cannot have, and the manual judges only the packets before those. The three runs of the lead were not at hand, so another cause is not ruled out.

**`hops.csv` shows packets leaving a gateway that is down.** It repeats, and no fate or due time is wrong. A packet that is sent after a `delay` ends must not overtake those before it. `left_ns` is its arrival less the link's own delay, so that wait counts as time before leaving, as it does in `wait_ns`. The packets were on their way before the `down`. Released results have that meaning, so the manual's line on the column was corrected. `test_no_packet_enters_the_link_of_a_gateway_that_is_down_after_its_delay_has_ended` has the case.

**Overlapping ramps cost quadratic time.** It repeats. A rate is a sum over the ramps that were under way as each next one began, until their weight is under a millionth. With a new ramp on one satellite each 20 ms, offline:

| ramps | each lasts | traffic | seconds of the processor |
|---|---|---|---|
| 2,000 | 20 ms | 0.1 Mbit/s | 0.30 |
| 2,000 | 400 s | 0.1 Mbit/s | 0.45 |
| 4,000 | 400 s | 0.1 Mbit/s | 1.28 |
| 2,000 | 20 ms | 10 Mbit/s | 0.50 |
| 2,000 | 1 s | 10 Mbit/s | 3.34 |

The rates of 2,000 ramps of 400 s agreed with a separate calculation. So it costs only time, and was left. To keep each ramp's first value would make it linear, but would round released scenarios' rates differently.
