# A sweep left values and files out of its means with no word

**Found by** an independent check of 0.3.0, run by a model (its part on answers).

**How it showed.** A column of 40, `timeout`, `timeout` and 50 had a mean of 45. A column of `40ms`, and a `.json.gz`, gave nothing.

**Cause.** Whatever was no plain number was passed over.

**Fix.** [Every value is a number, a missing value or a word](comparing-arms.md#what-a-mean-leaves-out). A word leaves its name with no mean, and the page says so. Units and gzip are read.

**Test.** `Measures.WhatMayBeANumberIsNeverLeftOutInSilence` and `AGzippedFileIsReadLikeThePlainOne`.

**Since then** [one rule](a-sweep-is-told.md) has replaced this mend, and its tests stand for those above.
