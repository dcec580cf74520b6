# Epochs' times went back in a long drain

**Found by.** A model, that killed and paused hosts under load and checked the result.

**How it showed.** With `record.hops`, a queue took over 5 s to drain while a host was behind the clock. `applied_ns` in `epochs.csv` fell from 9.51 s to 7.30 s, which `tools/promises check` calls an epoch out of order.

**Cause.** Once the clock skips, a worker gives an epoch's start as its time. That can be before the last real reading.

**Fix.** The ledger records no time before the last that it recorded.

**Test.** `Ledger.NoEpochIsAppliedBeforeTheOneThatPrecedesIt`, in `ledger_test.cc`.
