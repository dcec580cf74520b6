# A sweep knows failures and totals only by English words

**Found by** a model's reading of the code, which then repeated.

**How it showed.** `keine Antwort` between two samples left the mean of the rest, which flatters a run whose probes failed. A row `Summe` was averaged with its samples. Nothing said so.

**Cause.** [Failures](bug-sweep-takes-measure-for-failure.md) and [totals](bug-sweep-averages-labelled-totals.md) are known by lists of words. `upload: timed out` reads as a name with a value.

**Fix.** None yet. Writing a failure as its measure's value, as in `rtt: keine Antwort`, avoids it, and so does a file of its own for totals.

Part of it is mended. These are now noted: a line with no number, a JSON row that has words and lacks a number, and a table's last row with the sum of the others. A total in JSON, an average, and a failure with one number such as `Abbruch nach 1000 ms` still get no note.

**Test.** `tests/open_bugs/test_sweep_blind_spots.py`. The mended part has `Measures.ATotalInUnknownWordsIsFoundByItsSum` and `Measures.WordsThatMayReportAFailureAreNeverPassedOverInSilence`.

**Failed tries.** A table was left out if a row had a label below numbered rows, and their sum. That was built and undone, since an independent check run by a model (its `input-fixes` part) lost a sound table to it: `10,1 20,2 unlimited,3`. Rules that need no words can only warn. `keine Antwort` has the same form as `connecting again`, and `a,1000 b,2000 Summe,3000` the same as three samples. To give such files no mean would take it from programs that keep to the manual.
