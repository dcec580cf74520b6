# A stored scenario's dated routes moved with no warning

**Found by.** A model, in an independent attempt to break the fixes of 0.5.1.

**How it showed.** `skein path` on a result of 0.5.0 gave other routes than its run had.

**Cause.** [Such a file is now read rightly in every format](../scenario-format-8.md), and nothing said so.

**Fix.** An earlier format gets a warning where that moves its rows. The wrong reading is not kept.

**Test.** `test_forwarding_state_follows_the_orbits`.
