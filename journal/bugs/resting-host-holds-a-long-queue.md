# A healthy host was lost if it had given its satellites away and still held a long queue

**Who found it.** A model, while it compared live changes with planned ones on five hosts.

**How it showed.** On crowded cores, half of the offline runs were `degraded`, with a host lost though nothing had failed. It was always about 0.5 s before a slot's end, or at one of a few other times.

**Cause.** A host with no satellites says when it holds nothing for others, and is then not waited for. It did not count the packets in its terminals' [long queues](../long-queues.md). If those were over an epoch apart, it rested between them. The next then came too late, and its receiver cut the host off for a malformed frame.

The first guess was a host that starved. The fixed times ruled that out.

**Fix.** A host does not rest while any long queue has packets.

**Test.** `RestingHost.IsWaitedForWhileItHoldsPacketsOfLongQueues`.
