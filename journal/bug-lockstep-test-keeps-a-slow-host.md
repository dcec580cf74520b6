# The lockstep test can keep a slow host, and choose loose order

**Found by** a check run by a model.

**How it showed.** Twice, the test kept a host that was losing four of its eight cores, and chose loose order. The run says so, and is `late`, so this costs a run and gives no wrong answer.

**Cause.** Not known for those two. A host is tried without only if the others waited for it over twice as long as for the rest on average, its longest stall aside. Stolen time is measured, but decides nothing.
So when no one host stands out, no smaller set is tested. Two of three hosts behind links of 30 ms show that. It is the same outcome, and perhaps not the same cause.
Two of four were both left out, and two of three that were stopped for 45 ms in every 50 kept exact order under a light load.

**Fix.** None yet. Before choosing loose order, the hosts could be tested without the one that was waited for most, whether it stands out or not. On a network that is simply too slow, that would add tests to every start.
Running the engine itself for a moment would also replace the imitation. Until then, take a slow host out of the cluster file.

**Test.** The first in `tests/open_bugs/test_slow_hosts.py`.
