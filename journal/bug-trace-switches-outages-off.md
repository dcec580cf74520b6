# A trace switched its endpoint's outages off in silence

**Found by** a check run by a model.

**Cause.** skein guessed that a trace of rates or delays was measured, and so had its handovers in it. For a made-up trace, or one from another network, the scenario's outages just went missing.

**Options.** Keeping the outages would count them twice for a Starlink trace under the `starlink` preset, which is the commonest use. Keeping only those that the user's own file gives is one more guess.
Refusing until the endpoint says which hold was built first, and taken out: the manual of 0.4.0 gives these scenarios a meaning, so they must keep running. The fault was that no run mentioned it.

**Fix.** From format 6 the resolved scenario gives such an endpoint `outage = "0 ms"`. In every format `check`, `run` and the result warn, and give the line that keeps the outages.
The warning goes by the outcome, not by whether the endpoint has a `handover` table, since hosts read the resolved scenario, where it always has one. It is the same in formats 5 and 6, so a resumed sweep keeps its runs.
A scenario whose own `handover.outage` is 0 has nothing to warn of.

**Tests.** `TraceFile.OutagesThatItSwitchesOffAreStatedAndWarnedOf` and `test_a_trace_that_switches_outages_off_says_so`.
