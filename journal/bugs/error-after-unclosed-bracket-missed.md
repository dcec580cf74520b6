# An `error` that was appended to a cut line was missed

**Found by.** A model, in a second independent attempt to break the fixes of 0.5.1.

**How it showed.** It was missed on an indented line too, and the run counted.

**Cause.** [Going by brackets](failure-after-damage-in-json-missed.md) took it for a member of the value that was cut.

**Fix.** An object after which the outer value does not go on stands by itself. A file that is cut just after an inner object is read so too, which can only fail a run.

**Test.** `Measures.AFailureIsSeenWhereverItFollowsACut`, in `tests/unit/tools/sweep/measures_test.cc`.
