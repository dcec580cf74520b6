# A rename during a look at the folder deleted the file from its mirrors

**Found by** a model, in an independent check of lost disks.

**How it showed.** Beside 3,000 small files, one of 40 MB was renamed. Its host's disk was lost 0.8 s later, and the result had 1 MB of it.

**Cause.** A look lists a folder, and reads each entry's facts later. A file that is renamed in between is in it under neither name, so both holders were told to remove it, and it was sent again from its start. A renamed folder lost its files likewise. So did a file that was renamed again between the look and a holder's turn, since it could not be opened to check its bytes.

**Fix.** If a walk lacks the inode of a file that the last look had, the folder is walked again. The look is the second walk, with whatever only the first has of those files. A file that has moved on since the look is known by its inode, size and time.

At first a file that was put back could displace another, when two were rotated during the second walk. A second check by a model lost 29 MB that way. The displaced one now goes back to its own first name too.

Keeping a missing file for one more look was weighed, and not built. It would delay each new version of a checkpoint.

**Cost.** A look after a removal takes twice as long. A file that was [renamed twice](file-renamed-twice-is-sent-again.md) could still be sent again.

**Tests.** `FileTailTest.WhatIsRenamedDuringALookIsInItUnderSomeName`, `FileTailTest.FilesThatAreRotatedDuringALookAreAllInIt` and `FileTailTest.AFileThatIsRenamedAgainAfterTheLookKeepsItsCopy`.
