# `--set shells.1` changed the shell named 2

**Found by** an independent check run by a model (its `clients` part).

**How it showed.** With shells named `1` and `2`, both `shells.1.altitude` and `shells.2.altitude` changed the second.

**Cause.** A number in range was taken for a position, with no look at the names.

**Fix.** A number that names one entry and counts another is refused.

**Test.** `Misreading.ANumberThatNamesOneEntryAndCountsAnotherIsRefused`.
