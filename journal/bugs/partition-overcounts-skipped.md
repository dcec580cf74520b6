# After a cut, `synthetic.skipped` counted births twice

**Who found it.** A model, in an independent check of runs under faults.

**How it showed.** `offered` and `skipped` added up to 100,775, in a scenario of 90,169 packets.

**Cause.** The side that is down has a gap of its own, which starts before the logs part.

**Fix.** Its skipped births count only until it lost the result's side. That side [counts them for it](skipped-lacks-a-lost-hosts-share.md), so its other totals end before that side's gap.

**A wrong first try** had only the first rule. If the two gaps start an epoch apart, that epoch's births are then both offered and skipped.

**Test.** `FiguresAfterFaults.HaveEachBirthOfAGapOnce`.
