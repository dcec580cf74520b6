# A host that is full and cut off loses printed output, and the result does not say so

**Found by** an independent check run by a model (its `history` part).

**How it shows.** A host's disk fills, and the host is cut from its peers for 3.5 s. It stays alive, and its application prints 100,000 lines. Even the latest revision has 1,041, and no reason or warning speaks of output.

**Cause.** Output that the disk refused goes into the host's part, which neither its disk nor its lost mirrors take. The short files later go to a peer as if they were whole, and the merge warns only of files that were rescued.

**Fix.** None yet, and none was tried. The merge could warn whenever a host's part has no end, but saved results must keep their warnings. Keeping the output needs the waiting bytes to go with the files.

**Test.** `tests/open_bugs/test_full_disks.py`.
