# Rounding could merge a live change with another

**Who found it.** A model, reading what the journal of 0.5.0 admitted.

**How it showed.** Live rates for one endpoint at 3,010 and 3,060 ms both began at 3,100, so the first never held. A scenario with those events would have been refused.

**Cause.** A live change's rounding was judged only against its own length.

**Fix.** One that gives an `at` is also judged beside the events and changes on its subject, by the scenario's rule. One that is to hold as soon as it can, or that is put off, has no time of its own to keep.

**Test.** `HeldTimes.RoundingMergesALiveChangeWithNoOtherOnItsSubject`.
