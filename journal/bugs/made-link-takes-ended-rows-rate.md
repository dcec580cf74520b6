# A controller's link took the rate of a row that had ended

**Found by** a model, in an independent check of 0.5.0.

**How it showed.** It ran at 50 kbit/s in place of `isl.rate`.

**Cause.** An ended row's rate is kept for its link's queue to drain by, and only the grid ended that.

**Fix.** A link that a controller has made since the row's end has the usual rate, and drains at that when it ends in turn.

**Test.** `OwnLinks.AnOrderedLinkDoesNotInheritTheRateOfAnEndedRow`.
