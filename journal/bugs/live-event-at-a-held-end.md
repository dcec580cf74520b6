# A live event on a whole epoch was told to give a multiple of the epoch

**Found by.** A model, in an independent check of 0.5.1.

**How it showed.** A planned event ended at 600.01 s, and a live one at 600.1 s was refused with that advice.

**Cause.** Rounding would close the gap between the two, so the refusal is right. Its remedy assumed that the live time was the one to be rounded.

**Fix.** If the live event's times are whole epochs, the remedy is to leave more time between the two.

**Test.** `HeldTimes.ALiveChangeOnWholeEpochsIsToldToKeepItsDistance`.
