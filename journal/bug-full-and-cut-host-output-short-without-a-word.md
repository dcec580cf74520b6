# A host that is full and cut off loses printed output, and the result does not say so

**Found by** an independent check run by a model (its `history` part).

**How it shows.** A host's disk fills, and the host is cut from its peers for 3.5 s. It stays alive, and its application prints 100,000 lines. Even the latest revision has 1,041, and no reason or warning speaks of output.

**Cause.** Output that the disk refused goes into the host's part, which neither its disk nor its lost mirrors take. The short files later go to a peer as if they were whole, and the merge warns only of files that were rescued.

**Fix.** What the disk refused goes with the files, wherever they are stored. If no host takes them, it waits in its host's memory until they are rescued, and goes into the records as well.
If that host dies first, the result says that the output may lack its end. From part format 5 it also warns of any host whose records break off, since they would have named a gap.

**Test.** `test_a_host_that_is_full_and_cut_off_keeps_what_was_printed` in `tests/system/test_output_in_the_store.py`, with a cut that heals before the run's end and one that does not. The open bug's test would have passed on a warning. This one needs every line.

**Cost.** Up to 16 MiB of memory for each such stream, until there is room or the run is removed.
