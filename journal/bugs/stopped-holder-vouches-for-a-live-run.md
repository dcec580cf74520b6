# A holder that was stopped vouched for a run that went on

**Found by** a model, in an independent check of the store's last fixes.

**How it showed.** A holder was cut off, and then got SIGTERM. The run was saved on two other disks. With those missing, the holder wrote an `incomplete` result.

**Cause.** Its own shutdown closed the mirror's connection, which it took for the sender's end.

**Fix.** A connection that ends while the holder is stopping shows nothing about the sender.

**Test.** `test_holders_that_end_after_calling_a_silent_host_vouch_for_nothing_and_count_its_disk_once` in `tests/system/test_lost_holders.py`.
