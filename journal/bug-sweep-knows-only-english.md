# A sweep knew failures and totals only by English words

**Found by** a model's reading of the code, which then repeated.

**How it showed.** `keine Antwort` between two samples left the mean of the rest, which flatters a run whose probes failed. A row `Summe` was averaged with its samples. Nothing said so.

**Cause.** [Failures](bug-sweep-takes-measure-for-failure.md) and [totals](bug-sweep-averages-labelled-totals.md) were known by lists of words. `upload: timed out` read as a name with a value.

**Fix.** The lists are gone. A number gets a mean only if that needs no guess, or if [`measures` names it](a-sweep-is-told.md#which-numbers).

**Test.** `tests/system/test_sweep_measures.py`, `Measures.NoTotalOrStatisticIsAveragedWhateverItIsCalled` and `Measures.NoLineAmongSamplesIsPassedOverWhateverItSays`.

**Failed tries.** A table was left out if a row had a label below numbered rows, and their sum. That was built and undone, since an independent check run by a model (its `input-fixes` part) lost a sound table to it: `10,1 20,2 unlimited,3`. Rules that need no words can only warn. `keine Antwort` has the same form as `connecting again`, and `a,1000 b,2000 Summe,3000` the same as three samples. To give such files no mean takes it from programs that kept to the manual, which is why that came last, and with an upgrade step.
