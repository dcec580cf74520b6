# A host that took 10 s to list its runs passed for a silent one

**Found by** a model, reading the project's documents.

**How it showed.** From reading: with thousands of runs on a slow disk, a host's peers would give up on its listing, and `last`, `rm` and repair would take it for out of reach.

**Cause.** A host read both ends of every object before it sent anything, and its caller waits 10 s for a message.

**Fix.** It sends a sign of life at every eighth run. That is the message with which it announces a backup's files, so the protocol is the same.

**Test.** `Replicator.AHostWithManyRunsKeepsItsCallerWaitingWhileItListsThem`.
