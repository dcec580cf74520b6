# `notices.csv` listed a new plan before the old one's `cancelled`

**Found by** a model, in an independent check of e2963478 that compared clients' records with results.

**How it showed.** A live `delay` altered a handover that had been announced. The application got `planned`, `cancelled`, `planned` and `done`. The table had both plans first, so the new one read as cancelled.

**Cause.** The table is sorted by when a notice was due. The new plan was due when the change became known, and the cancellation when the clock was next read.

**Fix.** Both are due when the change became known.

**Test.** `Notices.APlanThatASecondChangeAltersIsDueOnceThatIsKnown`, in `api_notices_test.cc`.
