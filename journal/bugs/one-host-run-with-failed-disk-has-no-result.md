# A one-host run whose disk failed never got a result

**Found by** a model, in an independent check of the fixes to the store.

**How it showed.** The disk turned read-only, or was lost. `fetch` exited 5 for good, though both mirrors were whole. With two hosts the run was saved.

**Cause.** Hosts write a result only if some disk that was in the run shows that none was saved before. A mirror could have come from a backup, so it showed nothing.

**Fix.** A holder notes the run in `store/mirrored/`, in a file that it can tell from a copy. For a run's only host, that disk then vouches as a second host's would.

**Cost.** One small synced file for each mirror, and a new item in a store's listing (protocol 11).

**Test.** `test_a_runs_only_host_that_loses_its_disk_leaves_a_result` in `tests/system/test_lost_holders.py`.
