# A result was `valid` though an application's file was gone

**Found by** a model, in a check of the promises.

**How it showed.** A host's file system failed after an application had written 30 MB. After a reboot the file was empty, and the revision that had it was `valid`.

**Cause.** Any files that were rescued later cancelled the host's record that it could not store them.

**Fix.** That record now has the digest of the files as the run left them, if they can be read. Rescued files cancel it only if theirs is the same. Results up to part format 9 keep the old rule.

**Tests.** `OneResultTest.FilesThatTurnUpDegradeTheResultUnlessTheyAreWhatTheRunLeft`.

**Cost.** Files that cannot be stored are read once or twice more. If they could not be read at the run's end, the result stays `degraded` even if all of them turn up.
