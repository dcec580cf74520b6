# A backlog for a stalled host blocks all of a host's endpoints

**Who found it.** A model, as it fixed [a nearer limit](waiting-behind-others.md#in-loose-order-a-paused-host-froze-anothers-endpoints).

**How it showed.** In loose order, one of three hosts was paused, and an endpoint sent it 120,000 datagrams. Pings between two other endpoints of the sender's host were 3.2 s late.

**Cause.** A host's endpoints share one ring, which is read in order of time. Reading stops once 262,144 buffers divided by the number of hosts are in use, so that the stalled host has room for every backlog when it wakes.

**Fix.** [Loose order is gone](../no-loose-order.md), and with it the promise that other endpoints do not wait. These were worked out before, and not built. Each would risk an answer to save time.

| option | why not |
|---|---|
| Set aside only the frames of the endpoint that floods | They would enter behind the edge's watermark. Put back to the present, they would overflow its uplink's queue |
| Encode the waiting packets, and free their buffers | The host that wakes would have no buffers for them. Nor can it leave frames unread, since they carry the watermarks that free its buffers |
| A larger pool | That only moves the limit, and the host that wakes may run out of memory |

**Test.** `test_a_backlog_for_a_stalled_host_holds_up_no_other_endpoint`, which went with it.

With empty datagrams the test passed one time in three, probably because the sockets between the hosts can hold the 33,000 that take it past the limit. With 1,400 B each it failed three times of three. It uses the clock, so it is marked as unsteady.
