# One answer among timeouts had a mean

**Found by.** A model, in an independent check of the clients at 7c64d223.

**How it showed.** With `line = "rtt"`, one answer of four gave a mean, and two of four gave none.

**Cause.** A name that came once was taken as part of a summary, whatever the other lines were.

**Fix.** A named line is part of a summary only if no name comes twice. A single `probe: timeout` [cannot be told from a label](named-line-lost-beside-a-label.md), unless `failure` names it. With no `measures`, a name that comes again with no number makes the file a log.

**Test.** `Measures.OneAnswerAmongTimeoutsIsNoMean`, in `tests/unit/tools/sweep/measures_test.cc`.
