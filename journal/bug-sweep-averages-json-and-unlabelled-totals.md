# A sweep averaged a total in JSON, or one with no label

**Found by** an independent check run by a model (its `output-fixes` part).

**How it showed.** Samples of 1 and 3 gave 2.67 beside `{"flow":"total","n":4}`, or above the row `,4` of a table.

**Cause.** [Totals](bug-sweep-averages-labelled-totals.md) were looked for only in tables, and only by their label.

**Fix.** A name that a JSON row of totals shares with other rows has no mean. A table is left out if its first row with no label has the sum of a column above it. Both are noted.

**Test.** `Measures.ATotalInJsonOrWithNoLabelIsNoSample`.

**Cost.** A sample that looks like such a total costs its mean too.

**Since then** [one rule](a-sweep-is-told.md) has replaced this mend, and its tests stand for those above.
