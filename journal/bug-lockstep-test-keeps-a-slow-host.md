# The lockstep test can keep a slow host, and choose loose order

**Found by** a check run by a model.

**How it showed.** Twice, the test kept a host that was losing four of its eight cores, and chose loose order. The run says so, and is `late`, so this costs a run and gives no wrong answer.

**Cause.** Not known for those two. A host is tried without only if the others waited for it over twice as long as for the rest on average, its longest stall aside. Stolen time is measured, but decides nothing.
So when no one host stands out, no smaller set is tested. Two of three hosts behind links of 30 ms show that. It is the same outcome, and perhaps not the same cause.
Two of four were both left out, and two of three that were stopped for 45 ms in every 50 kept exact order under a light load.

**Fix.** The lockstep test is gone. Hosts [rehearse the run](a-slow-machine.md), and measure each host's stalls and each pair's trips apart, so no host has to stand out from the mean. Before loose order is chosen, the hosts are tried without every one that is far, down to a single host.

**Test.** `test_loose_order_is_not_chosen_while_leaving_hosts_out_would_do` in `tests/system/test_order.py`.
