# A recording that was finished and renamed yielded to a new mirror's beginning

**Found by** a model, in an independent check of [an earlier fix](renamed-file-lost-to-remade-mirror.md).

**How it showed.** While the only holder restarted, a recording of 40 MB got its header and a new name. Its host's disk was then lost. The result had 5 MB, though the store still had the earlier mirror. The same happened to one that was cut by 4 KiB.

**Cause.** A file was known under a new name only if it was no shorter, and its samples agreed from the first byte.

**Fix.** One comparison of samples now serves old names and new ones, and lets a long file's header differ. A long file may have become shorter.
Samples no longer decide whether a result has the bytes. While a new mirror has yet to get a file of over 1 MiB, an earlier one with more of any such file is kept beside it.

A holder still [deletes an earlier mirror](../superseded-mirrors.md) by the samples, when it seals the next. Without them, rolling checkpoints would leave one mirror for each restart.

**Tests.** `MirroredFiles.ARecordingThatWasFinishedAndRenamedBeforeItsMirrorWasMadeAgainIsKept` and `SupersededMirrors.ARecordingStaysThoughItWasGivenAHeaderAndCutShortAsItWasRenamed`.
