# After a power cut, the start of a new checkpoint replaced the whole old one

**Found by** an independent check run by a model (its `store-fixes` part). [A try at another bug](bug-replaced-file-comes-back-after-power-cut.md) had caused it, and no release had it.

**How it showed.** A machine lost power 0.25 s after a new file of 8 MB was renamed over a synced one. The disk had the old file, whole. The result had the first 0.4 MB of the new.

**Cause.** A shorter mirror won if it had seen the disk's version replaced. But a mirror is also shorter while it is still being sent.

**Fix.** That rule is undone.

**Test.** `test_after_a_power_cut_the_start_of_a_new_file_does_not_replace_the_whole_old_one` in `tests/system/test_stale_mirror.py`.
