# Rotating two files removed one from both mirrors

**Found by** a model, in an independent check of [the fix for renames during a look](rename-during-a-look-empties-mirrors.md), which had left it.

**How it showed.** Two files of 30 MB were rotated while small ones were removed. After a lost disk, the result had 1 MB of one.

**Cause.** A removal starts a second walk of the folder. A file that this missed was put back under its first name, over the one that now had that name.

**Fix.** The displaced file goes back to its own first name too.

**Test.** `FileTailTest.FilesThatAreRotatedDuringALookAreAllInIt`.
