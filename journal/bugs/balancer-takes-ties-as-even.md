# The balancer took large flows to split evenly among ties

**Found by.** A model, from reading the code while it fixed another bug.

**How it showed.** Two flows of 7 Mbit/s drew the same link of 10 Mbit/s, and lost packets for the whole run. That happened with three seeds of four.

**Cause.** It laid half of each flow on each way, and so saw no full link.

**Fix.** Where flows draw among ties, each is measured with the key that it draws by. One of at least 2% of the slowest usual rate is laid on the way that it takes. If a destination's traffic is one such flow, it is moved whole.

**Cost.** Under `balance`, each counted pair takes 16 bytes more. With `equal_cost` too, there is a count for each flow.

**What is left.** Several flows for one destination draw among the balancer's shares, as they do without ties, so a few large ones can fall unevenly.

**Test.** `test_the_balancer_parts_large_flows_that_drew_one_way` in `tests/system/test_routing.py`.
