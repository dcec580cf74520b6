# The mirror of a recording stopped at a few MB

**Found by** a model, in an independent check of the fixes to the store.

**How it showed.** A WAV file was lengthened every millisecond, and the result had 7 of its 21 MB.

**Cause.** Its header changes in place, so it was [sent only as of one instant](../mirrors-of-one-instant.md), and it had grown too long to be read twice between writes.

**Fix.** A file with no journal that does not rest is followed as it grows, and is `behind`. Its header goes too, unless its middle is known to change.

**Test.** `test_a_recording_that_never_rests_is_mirrored_as_it_grows`, in `tests/system/test_mirrored_output.py`.
