# A takeover left a saved result on one machine's disk

**Who found it.** A model, in an independent check of the operator's tools.

**How it showed.** One machine had three hosts. The fourth moved to a machine with too little room. `cluster up` stopped the old one and exited with 0, and the run was then `not saved`.

**Cause.** [A full disk was done without](one-full-disk-blocks-every-hand-over.md) if three other hosts had room, wherever they were.

**Fix.** On a cluster of several machines, those hosts must be on two.

**Test.** `test_a_results_second_machine_stays_until_the_new_one_has_room`.
