# A sweep averaged a row of totals whose label was not in its first cell

**Found by** an independent check run by a model (its `clients` part).

**How it showed.** Samples of 100 and 300 gave 266.67, with no note, in a table that pandas wrote with its index: `2,Total,400`. So they did under the labels `All`, `Aggregated`, `[SUM]` and `Total bytes`.

**Cause.** [The earlier fix](bug-sweep-averages-summary-rows.md) looked only at the first cell, and only for a whole word from a short list.

**Fix.** Every cell is looked at. A label may be in brackets, and a word for a total may begin or end a phrase. A word that fills its whole column sets no row apart.

**Test.** `Measures.ARowOfTotalsIsFoundWhereverItsLabelIs`.

**Cost.** A table in which some samples are labelled `max` or `all` is left out too, with a note. The rule still rests on a list of English words.

**Since then** [one rule](a-sweep-is-told.md) has replaced this mend, and its tests stand for those above.
