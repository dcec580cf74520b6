# A sweep did not warn of a stale mapping if the run put the bytes back

**Found by** a model, in an independent check of [the warning of stale mappings](sweep-maps-stale-temporary-file.md), which had left it.

**How it showed.** A run wrote to an old file, read stale bytes through a mapping, and wrote the old bytes back. There was no warning.

**Cause.** A file with the same bytes at the end was passed over, so that `touch` got no warning.

**Fix.** Such a file gets the warning too. The stale read itself remains open.

**Test.** The tests of that warning.
