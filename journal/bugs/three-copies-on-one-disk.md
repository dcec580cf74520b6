# All three copies of a result could be on one disk

**Found by** a model, in an independent check of 0.5.0.

**How it showed.** Two machines had three hosts each. One lost its disk, and 4 to 7% of the results that had been called saved were gone.

**Cause.** Saving and repair counted hosts. Nothing knew which hosts shared a disk.

**Fix.** Stores tell each other their disk and machine, and one function chooses holders for saving, repair, takeover and mirrors. Repair spreads what earlier releases stored. `runs` and `run` report the disks. [Copies by disk](../copies-by-disk.md) has the options.

**Cost.** One more exchange on each connection between stores. A cluster of two machines starts no run while one is down, as one of two hosts never did.

**Test.** `test_results_outlast_the_disk_of_a_machine_with_most_of_the_hosts` and the two after it, in `tests/system/test_copies_by_disk.py`.
