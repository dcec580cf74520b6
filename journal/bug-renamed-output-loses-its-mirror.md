# A file that was renamed lost its mirror

**Found by** an independent check run by a model (its `output-fixes` part).

**How it showed.** The mirrors had all 8 MB of a log. Its application rotated it, and the host died 0.3 s later. The result had 2 MB.

**Cause.** A rename was sent as a removal, and then as a new file, at 1 MiB a turn.

**Fix.** A file whose inode turns up under another path, with two sampled pages unchanged, is renamed in the mirror.

**Test.** `test_a_renamed_file_keeps_its_mirror` in `tests/system/test_mirrored_output.py`.

**Cost.** One more kind of record. A look that falls in the middle of a move between folders can miss the file, which is then sent anew.
