# Rounding to epochs changed the rows of tables

**Found by** a model, in an independent check of 0.5.0.

**How it showed.** A gap from 1.01 to 1.09 s between two contacts vanished, with its 2 s of `isl.setup`. A contact of 150 ms could last 100 or 200, and a weight that was replaced within its epoch never held.

**Cause.** Rows' times went up to an epoch, and nothing compared the outcome with what was written.

**Fix.** Rows of links, weights and next hops, and the gaps between a link's rows, follow [the rule for events](../time-as-written.md). skein takes an epoch that keeps each within 5%, or refuses the scenario's own and names the row. Formats before 8 only warn, so stored scenarios open.

**Cost.** A plan with short contacts may get a shorter epoch, and so more link state to build.

**Test.** `RowSpans.TheEpochKeepsThemOrIsRefusedUnlessItWasStored`. Two of `OwnLinks` leaned on the rounding. A row from 350 ms now starts at 395, and has the same epochs. The row that is too short for any epoch now lasts 0.8 ms, since one of 80 ms gets an epoch that fits.
