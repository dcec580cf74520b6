# A half-made mirror kept the only whole checkpoint out of the result

**Found by** a model, in an independent check of [making mirrors again](outside-mirrors-never-come-back.md).

**How it showed.** A host lost its disk while its mirror was being made again. The result had the first 7 MB of a new checkpoint, and not the whole one of 300 kB that the earlier mirror held.

**Cause.** An older mirror went beside the latest only if it had more bytes of a file that the latest lacked.

**Fix.** It now goes beside it, as `apps/NAME+mirror/`, with a shorter version too, unless it has only beginnings of the result's files.

The latest mirror still stands in, so `apps/NAME/` can have a file cut short, named in the warning, whose whole version is beside it. Preferring the older mirror was rejected: lengths do not tell a replaced checkpoint from a file that has grown, and a mirror that ended long ago would displace one that is a moment behind.

**Test.** `AShorterVersionGoesBesideAHalfMadeMirrorButAMereBeginningDoesNot`, in `tests/unit/results/merge/mirrored_files_test.cc`.
