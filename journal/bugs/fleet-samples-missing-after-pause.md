# `paths.csv` lacked pairs with a fleet after a pause

**Who found it.** A model, in a check of the promises of 0.5.0.

**How it showed.** After hosts had been paused, some seconds had no sample of a pair whose packets were addressed to a fleet.

**Cause.** The pairs to sample are taken from packets' entries. A host that wakes reads packets whose epochs are not yet built. It writes their entries at once, so that they outlive it, and for a fleet such an entry can name no receiver.

**Fix.** Once the epoch is there, the edge tells the recorder who the receiver was.

**Test.** `EndpointLinks.APacketForAFleetHasItsOneEntryBeforeItsEpochIsBuilt` and `PartWriter.APairIsActiveThoughItsReceiverWasFoundOnlyAfterItsEntry`.
