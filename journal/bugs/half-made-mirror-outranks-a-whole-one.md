# A half-made mirror kept the only whole checkpoint out of the result

**Found by** a model, in an independent check of [making mirrors again](outside-mirrors-never-come-back.md).

**How it showed.** A host lost its disk while its mirror was being made again. The result had the first 7 MB of a new checkpoint, and not the whole one of 300 kB that the earlier mirror held.

**Cause.** An older mirror went beside the latest only if it had more bytes of a file that the latest lacked.

**Fix.** A mirror that was made again stands in for a folder only once it has [caught up](../superseded-mirrors.md) with the earlier one. Until then it goes beside it, as `apps/NAME+mirror/`. Its looks say that it was made again, so results of earlier releases read as they did.

**Failed try.** The first fix only put the older mirror beside the latest. `apps/NAME/` still had the cut file.

**Test.** `AMirrorThatIsMadeAgainStandsInOnlyWhereItHasCaughtUp` and `AShorterVersionGoesBesideAHalfMadeMirrorButAMereBeginningDoesNot`, in `tests/unit/results/merge/mirrored_files_test.cc`.
