# A busy log that was rotated lost its mirror

**Found by** an independent check run by a model (its `history` part).

**How it showed.** An application wrote 5 MB a second to `log`, renamed it to `log.1` and opened a new one. Its host was killed 0.3 s later. In 4 of 10 tries the result had 1 MB of the 15 MB that a mirror had received.

**Cause.** A feeder opened each file by the path in a look that was up to 100 ms old. After the rename it got the new, short `log`, took it for the old one rewritten, and wiped the mirror's copy.
So [the rename](bug-renamed-output-loses-its-mirror.md) was not recognised at the next look.

**Fix.** The feeder checks the inode of what it has opened. If the file that it has been sending is no longer there, it waits for the next look.
Any other file that was replaced since the look is sent at its own length, since one that is replaced all the time would otherwise never be sent.

**Cost.** One `fstat` for each changed file in a turn.

**Tests.** `FileTailTest.ALogThatIsRotatedAfterTheLookKeepsItsCopy` and `FileTailTest.AFileThatIsReplacedAfterEveryLookIsSentAtItsOwnLength`.
