# After a restart with two hosts dead, a result kept one copy for five minutes

**Found by** a model, reading the fix for [copies that multiplied](restart-fills-disks-with-copies.md).

**How it showed.** Five hosts were restarted, and two that held a result stayed dead. The third holder made no other copy.

**Cause.** Until every host has answered, repair copies only to the first two hosts in the run's order. They were the dead ones, or one was the holder itself.

**Fix.** Once all but two hosts answer, a lone copy gets a second on the best host in reach. Doing so any sooner would give the second host to start nearly all that the first one has.

**Cost.** A result whose other copies are on the last two hosts to start gets a fourth, once. With three or more hosts away, a lone copy still waits for them for five minutes.

**Test.** `Replicator.ALoneCopyDoesNotWaitForTheLastTwoHostsToStart`.
