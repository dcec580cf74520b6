# A new mirror's beginning of a renamed file displaced the whole one

**Found by** a model, in an independent check of [superseded mirrors](../superseded-mirrors.md).

**How it showed.** A file of 40 MB was renamed while its holders restarted, and its host was then lost. The result had 7 MB of it.

**Cause.** Mirrors were compared path by path, so the old name counted as removed.

**Fix.** A file that has yet to arrive is also compared with the earlier mirror's other files, by its length and first bytes. If one may be the same, that mirror stays and stands in. With no bytes to compare, it goes beside.

**Test.** `MirroredFiles.AFileThatWasRenamedBeforeItsMirrorWasMadeAgainStaysWhole` and `SupersededMirrors.AWholeFileStaysUntilItHasArrivedUnderItsNewName`.
