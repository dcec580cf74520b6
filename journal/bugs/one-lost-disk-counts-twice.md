# One lost disk counted twice, so its run got no result

**Found by** a model, in an independent check of [the fix for a host that comes up late](lone-stale-holder-writes-another-result.md), which had caused it.

**How it showed.** A run's only host died in silence. Its holders called it in vain, and then lost power. The host came back with a new disk, and the run stayed `not saved`.

**Cause.** A holder's note had the host's disk twice: by its own name, and as any disk from before the failed call. Two lost disks might have held a saved result.

**Fix.** Hosts are counted, not entries.

**Test.** `test_holders_that_end_after_calling_a_silent_host_vouch_for_nothing_and_count_its_disk_once` in `tests/system/test_lost_holders.py`.
