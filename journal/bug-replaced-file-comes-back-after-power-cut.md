# After a power cut, a file that had just been replaced can come back

**Found by** a model's reading of the code.

**How it shows.** An application renames a new, shorter file over an old one, and both mirrors have the new. If the renaming had not reached the disk when it lost power, the result has the old file. An independent check run by a model (its `store-fixes` part) found the same with a rotated log: the result had the 11 lines that the disk had, and not the mirror's 30.

**Cause.** A disk's file wins over a mirror's of the same name that does not go on from it.

**Fix.** None yet.

**Failed try.** The mirror was made to win if it had seen a version of the disk's time give way. That was worse, and was undone: it [put a fragment in a checkpoint's place](bug-mirror-fragment-replaces-synced-checkpoint.md), and [lost a log](bug-rotated-synced-log-vanishes-after-power-cut.md). A fix needs each file's identity and whole length in the mirror, and must choose for all names at once.

**Test.** `tests/open_bugs/test_power_cuts.py`.
