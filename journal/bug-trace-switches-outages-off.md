# A trace switched its endpoint's outages off in silence

**Found by** a check run by a model.

**Cause.** skein guessed that a trace of rates or delays was measured, and so had its handovers in it. For a made-up trace, or one from another network, the scenario's outages just went missing.

**Options.** Keeping the outages would count them twice for a Starlink trace under the `starlink` preset, which is the commonest use. Keeping only those that the user's own file gives is one more guess. A warning leaves the answer wrong.

**Fix.** Format 6 refuses such a trace where the scenario has outages, until the endpoint's `handover` table says which hold. The refusal gives both lines. Earlier formats keep their meaning, and warn.

**Test.** `TraceFile.BesideAScenariosOutagesItsEndpointMustSayWhichHold`. It replaces an assertion that the outages were off.
