# A few large flows drew one path among the balancer's shares

**Found by.** A model, from reading the code while it fixed [the same for ties](balancer-takes-ties-as-even.md).

**How it showed.** Two flows of 8 Mbit/s for one destination had two ways of 10 Mbit/s. Both took one way, and lost packets for the whole run. That happened with one seed of three, and likewise with four flows.

**Cause.** The balancer gave each way half, and laid half of each flow there. So it saw no full link.

**Fix.** It lays a large flow on the way that it draws. From the sources on, it moves the borders between each router's shares so that the traffic on each next hop is nearest to its plan. It judges its gain by where the flows then go.

**Cost.** Under `balance` there is a count for each flow, unless `split = "packet"`. Before, that took `equal_cost`.

**What was left.** Flows from several satellites, or of unlike sizes, [could still meet](balancer-lets-large-flows-meet.md).

**Test.** `test_the_balancer_parts_a_few_large_flows_for_one_destination` in `tests/system/test_routing.py`.
