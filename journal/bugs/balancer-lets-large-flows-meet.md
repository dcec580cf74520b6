# Large flows from several satellites met again on one link

**Who found it.** A model, in an independent check of routes on the way to 0.5.1.

**How it showed.** Three flows of 8 Mbit/s went to one satellite over links of 10 Mbit/s. Two shared a link to the end, and 25% was lost, as with no balancer.

**Cause.** The plan sliced every source's traffic as if a flow could be split. Each router then dealt whole flows out by its own shares, with no regard to where the others went.

**Fix.** A flow that is larger than a slice is routed whole. Where it would draw another next hop than its own, that hop gets a narrow share round its draw.

Routing flows whole was not enough. Shares still parted them in the order of their draws, so a flow of 8 Mbit/s could take the way that was meant for one of 3. These are the runs that lost packets, of 120 random placements on a grid of 12 by 12:

| | runs | worst loss |
|---|---|---|
| Before | 4 | 24% |
| Routed whole | 4 | 23% |
| And kept to their paths | 1 | 4%, and 9% with [room for new flows](balancer-sends-new-flows-one-way.md) |

**What is left.** It moves one flow at a time, so it can miss a packing that needs two to change places.

**Test.** `test_the_balancer_gives_each_large_flow_a_way_with_room_for_it`, in `tests/system/test_routing.py`.
