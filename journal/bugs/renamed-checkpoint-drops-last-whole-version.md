# Renaming a checkpoint on its way dropped its last whole version

**Found by** a model, in an independent check of lost disks.

**How it showed.** A checkpoint of 40 MB was replaced, and renamed 0.5 s later. Its host's disk was then lost. The result had 7 MB of the new version, and nothing of the whole one.

**Cause.** A mirror sets the last whole version aside until the next has arrived, and forgot it when the file left its path.

**Fix.** It goes with the file, unless the new path has a whole version of its own. A result gives it under the new name, as `behind`.

A saved result must keep its files. So this, and [the wider likeness of a renamed recording](finished-recording-lost-to-remade-mirror.md), hold only for a mirror whose looks have the new last field `follows_renames`. Earlier readers skip that, so the format is the same.

**Tests.** `FileTailTest.ACheckpointThatIsRenamedOnItsWayTakesItsLastWholeVersionAlong` and `MirroredFiles.AResultThatWasSavedWithoutSuchARecordingKeepsItsFiles`.
