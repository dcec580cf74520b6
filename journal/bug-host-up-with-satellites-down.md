# A result has a host `up` whose satellites were down

**Found by** an independent check run by a model (its `history` part).

**How it showed.** The log had routed round a host that the summary called `up`.

**Cause.** Which hosts were down was read from the final graph of losses, and not from the log. With the link between h1 and h2 broken, the log took h2 down. Once h1 died, no live host had lost h2.

**Fix.** Each host records whom its log takes down, and when a majority has confirmed that, by the rule that confirms an event. `status`, the client's choice of side and the result all read that.
A host is in no side once its own log, or a majority's, has taken it down. Whatever the log of the side that is up has taken down is `down`.

**Test.** `test_sides.py::test_a_host_stays_down_once_the_log_has_routed_round_it`. The simulator now requires after any faults, and not only after a single one, that routes avoid no host that is up.

**Wrong at first.** The log judged a broken link by those at least 2.5 s old, and `status` by all. So after two cuts a second apart, the log could take down a host that `status` had up, which the old result had hidden (seeds 2747 and 3441).
The log now picks the side from all broken links, and takes a host down once one of its own links to that side is 2.75 s old.

A majority was at first counted from a decision's proposals. Those can date from before the fault, so both sides of a partition could claim one (seeds 5767, 16379 and 18145).

**A changed check.** The simulator required that some host be up if any finished. A host that was paused, or that its own log has taken down, no longer counts as such a finisher: its satellites are down, whoever else dies.
That excused too much, so a pause now counts only if the host's part has it and a peer gave the host up.

**Cost.** Two new kinds of record in parts of format 4. Older parts have none, and keep their results.
