# What was printed after a disk error was stored, and left out

**Found by** a model, in a check of the promises.

**How it showed.** An application printed while its host's disk failed. All 60 later lines were missing.

**Cause.** The mirror lacked the last few bytes that the disk had taken, and the merge dropped any piece after a gap.

**Fix.** It follows the mark that says output is missing.

**Tests.** `MirroredFiles.WhatWasPrintedAfterADiskFailedFollowsAMarkIfTheMirrorStopsShortOfIt`.

**Cost.** None.
