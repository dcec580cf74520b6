# Output could follow a gap in its mirror

**Found by** a model's reading of the code.

**How it showed.** Only in a unit test: a holder that had been given up was still sent output. On the real program it takes a mirror that is 512 MiB behind, or silent for 30 s, in the middle of a turn.

**Cause.** Giving a holder up drops what waits for it, and `send_output` did not ask whether that had happened. Checksums end a mirror at the gap, but a result takes the longest mirror, which could be that one.

**Fix.** Records and output are posted under the lock that giving up holds, and not after it.

**Test.** `SlowHolder.GetsNoOutputOnceItIsGivenUp`.
