# A thin link lost a healthy host

**Found by** a model, in repeated runs of the tests. `test_a_thin_link_of_a_relieved_host_stops_no_run[to-it]` failed once in 25.

**How it showed.** The link to a host with no satellites was cut from 4 to 0.7 Mbit/s. Another host then gave it up as silent.

**Cause.** Two peers send even an idle host about 0.65 Mbit/s of state, records and heartbeats, so the link's queue stood full, at 0.45 s. A few heartbeats in a row were dropped, and TCP's waits after that added up to over 2.3 s.
Probes are there for this case, but a probe has 0.5 s for three round trips. And the spare line was used only once a probe had connected. In a capture at 0.35 Mbit/s it was idle for the first 3.5 s, while 130 probes were tried.

The failure at 0.7 Mbit/s was not captured itself. The cause is from thinner links, on which it is common.

**Fix.** While heartbeats are overdue, the hosts also use the spare line whenever the peer's kernel has acknowledged something on any stream within the last round. That shows the way to be open, as a probe does. A sign of life is still a round trip through the peer's process.

| link cut to 0.45 Mbit/s, with 1.5 s of queue at first | runs that lost a host |
|---|---|
| Before | 6 of 12 |
| After | 2 of 11 |

There the first round trips take about 2 s, so a loss can be right.

**Not chosen.** Counting the kernel's acknowledgements and arrivals themselves as life. A paused host's kernel goes on sending its backlog, which would put off the report of its loss.

**Test.** `test_lost_heartbeats_lose_no_host_while_other_streams_pass`, which bars the heartbeats and all new calls. Before the fix it lost the host.
