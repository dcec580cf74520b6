# After a power cut, a half-patched mirror replaced a synced database

**Found by** an independent check run by a model (its `operator` part). [An earlier fix](bug-torn-disk-outvotes-whole-mirror.md) had caused it, and no release had it.

**How it showed.** An application made 150 synced commits to a SQLite file of 12 MB, and its machine lost power. The disk's file was whole. The result had the mirror's instead, whose total said 150 commits and whose rows held 142.

**Cause.** A mirror won if it was as long as the disk's file and under 2 s older. But a mirror finds changes in the middle of a large file only in time, and has the file's latest time meanwhile.

**Fix.** At equal lengths the disk wins, unless it differs only by zeros. A longer mirror that was patched wins only if the two agree away from the file's ends. That [soon came to hold for every longer mirror](bug-longer-mirror-fragment-replaces-synced-file.md).

**Failed tries.** The first plan was to let a mirror win once it had compared every page. Times cannot settle it even then: a write through `mmap` may leave a file's time as it is, and `fdatasync` does not save a new one. So the disk may have synced bytes that are newer than the mirror's, under an older time.

**Test.** The `synced` files of `test_after_a_power_cut_the_better_of_disk_and_mirror_is_taken`, and `test_after_a_power_cut_a_longer_mirror_that_was_patched_wins_only_if_it_agrees`, in `tests/system/test_stale_mirror.py`. The first test's case `old content` asked for the opposite on the same evidence, and is gone.

**Cost.** Bytes that were overwritten in place and never synced are as the disk has them, though a mirror may have later ones. Nothing on either side tells that from a synced write, and the application was told that a synced one is safe.
