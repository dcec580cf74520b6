# A long cut in loose order stopped the run as it healed

**Who found it.** A model, in an independent check of 0.5.0.

**How it showed.** After a cut of 25 s within the timeout, the run stopped as 5 s behind.

**Cause.** A host shows a peer no progress until it has sent all that has piled up for it, and the peer then has to carry that. Only the silence itself was excused.

**Fix.** A backlog is excused for as long again as it took to pile up.

**What failed.** Excusing only until the peer's progress first moves: frames from before the cut move it at once. And a limit of a million packets, which kept the hosts under 0.8 GB, but [broke loose order's promise](loose-pause-holds-other-hosts.md).

**Cost.** The hosts still grow to between 3 and 5 GB as the backlog enters.

**Test.** `FirstHost.ABacklogGetsAsLongToClearAsItTookToPileUp`.
