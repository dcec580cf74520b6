# A sweep took a measure's name for a report of a failure

**Found by** an independent check run by a model (its `output-fixes` part).

**How it showed.** A file with `lost_at_handover=3` or `failed_to_connect 0` gave no value for any name. The other way, `timeout seq=3` and `connect: refused` were still averaged over.

**Cause.** [The fix for numbered timeouts](bug-sweep-mean-skips-numbered-timeouts.md), which no release had, parted a name at `_` and then read it as a sentence. Only `:` marked a label.

**Fix.** One word is a name, however it reads. Several before `=` are one too, unless they end in a word such as `seq`. A count of none, as in `9 sent, 0 lost`, is no failure. A failed step of a probe, such as `connect`, is one.

**Test.** `Measures.ANameThatReadsLikeAFailureIsStillAMeasure` and `Measures.AFailureWithANumberOrAColonLeavesNoMean`.

**Cost.** None. The rule still rests on lists of English words.

**Since then** [one rule](a-sweep-is-told.md) has replaced this mend, and its tests stand for those above.
