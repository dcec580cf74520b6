# A flow and its neighbours

**Problem.** [Ticks and joined segments](downloads-on-four-cores.md) made the edge cheaper when it was busy. So one flow's [acknowledgements](bugs/other-downloads-halve-a-flows-acks.md) and [queue](bugs/other-downloads-fill-bbrs-queue.md) depended on flows that shared no link with it.

**Chosen.** Each packet is sent by itself, at its own time. Only segments that are already late are joined.
