# A file that was renamed twice was sent to its mirrors again

**Found by** a model, as what [an earlier fix](rename-during-a-look-empties-mirrors.md) had left. The third cause was found by reading, while fixing the others.

**How it showed.** The mirrors dropped the file and got it anew, so a disk that was lost meanwhile left only its start.

| cause | fix |
|---|---|
| It had moved on since the look, so its bytes could not be checked. It was then known by its size and time, which a last write changes | It is known by its inode and the time of its creation. On a file system that keeps no such time, that of its last change stands in, as before |
| It was renamed during both walks of a look | A file of over 1 MiB has gone only if eight walks lack it. A shorter one is sent whole in one piece, so two are enough |
| A database was renamed after the look, even once. The reading of one instant lacked it, and removed it | A reading that lacks a long file of the look is not sent. The next look tells where that went |

| weighed, and not built | why not |
|---|---|
| Hold each long file open, so that the kernel says exactly where it is | A removed file would keep its room until the next look, so an application could meet a full disk that it has just emptied |
| Keep a missing file for a second | It does not help if another file has taken the name, as in a rotation |
| Walk until no folder has changed meanwhile | Beside files that come and go, that needs a bound too |

**Cost.** The look after a long file's removal or replacement takes eight walks, and not two. A file that is renamed during each of eight walks in a row is still sent again.

**Tests.** In `FileTailTest`, `AFileThatGrowsAndIsRenamedTwiceInATurnKeepsItsCopy`, `ALongFileThatIsRenamedTwiceDuringALookIsInIt` and `ADatabaseThatIsRenamedAfterTheLookKeepsItsCopy` each failed in three runs of three. `ANewFileWithTheInodeOfARemovedOneDoesNotGetItsCopy` guards the other side of the first fix.
