# A stored scenario's trace changed its meaning

**Found by.** A model, in an independent attempt to break the fixes of 0.5.1.

**How it showed.** One that set `up_loss` once, beside a full `loss` column, lost 500 packets where it had lost none.

**Cause.** [The new reading of a row](trace-both-ways-column-goes-one-way.md) applied to every format. The old one was taken for a plain mistake, but such a file may have meant it. No release had this.

**Fix.** Formats up to 8 keep the old reading, and warn where it differs.

**Test.** `TraceFile.InAStoredScenarioADirectionKeepsItsOwnValue`.
