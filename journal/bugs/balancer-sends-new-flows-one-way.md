# The balancer sent all new flows one way

**Who found it.** A model, in an independent check of the fixes of 0.5.1. No release had it.

**How it showed.** 40 flows at a time, each of which lasted a second, lost 43% of their packets. They had lost none before.

**Cause.** [Large flows kept to their paths](balancer-lets-large-flows-meet.md) had narrow shares, and every other draw followed the small remainder, often over one link.

**Fix.** If new flows make over 5% of a destination's traffic in a period, it is split by shares, as before. Otherwise the other draws also get a twentieth of each large flow's share.

| tried, with 12 flows of 2.5 periods each | loss |
|---|---|
| Shares only, as before | 2 to 4% |
| Whole flows, and a new flow's share for the other draws | 7 to 9% |
| The same, for flows of over a tenth of a link only | 10 to 11% |
| Shares only while flows come and go | 2 to 4% |

**Test.** `test_the_balancer_leaves_room_on_every_way_for_flows_that_follow_others`, in `tests/system/test_routing.py`.
