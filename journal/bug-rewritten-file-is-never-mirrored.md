# A file that was rewritten was never mirrored again

**Found by** two independent checks run by models (their `history` and `operator` parts).

**How it showed.** An application rewrote a checkpoint of 1,000,000 bytes each second, behind an idle 100 Mbit/s interface. Its host was killed at step 19, and the result had step 2 or 3.

**Cause.** A rewritten file of up to 1 MiB waits for a turn with room for all of it, so that its beginning does not replace a whole copy.
Since [turns follow the pace](bug-printed-lines-stuck-behind-big-block.md), one may be as small as 8 KiB. The pace is measured only while something is sent, so it never recovered either.

**Fix.** When such a file is first in line, it is sent whole, whatever the turn's size. A file that waits moves up, so it is first within about two seconds.

**Cost.** Newer lines wait while that file is under way. On a network so full that output goes at 15 kB a second, that can be a minute.
Sending it in pieces beside the old copy would avoid that, but was too large a change to make safely.

**Tests.** `FileTailTest.ARewrittenFileThatIsLargerThanATurnIsSentWhole` and `FileTailTest.ARewrittenFileAndALogShareSmallTurns`.
