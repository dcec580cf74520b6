# `last` passed over a draft that had been saved

**Who found it.** The simulator's world `drafts`, in one of its first thousand seeds. A change to repair shifted its draws, and so brought such a seed among those that CI plays.

**How it showed.** Every host lost power between storing a run's scenario and its order. `skein save` then gave that run an empty result, and `last` still meant the run before.

**Cause.** A run with no order was taken for one of an early release, which come first.

**Fix.** `last` refuses to choose if such a run has the later id. Storing the order first would also do, but a power cut would then leave runs with no scenario, which nothing else expects.

**Test.** `OneResultTest.LastDoesNotPassOverAnAdoptedDraftThatHasNoOrder`.
