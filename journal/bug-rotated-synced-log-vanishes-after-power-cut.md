# After a power cut, a rotated log was in no file of the result

**Found by** an independent check run by a model (its `store-fixes` part). [A try at another bug](bug-replaced-file-comes-back-after-power-cut.md) had caused it, and no release had it.

**How it showed.** A machine lost power just after its logs were rotated, and its disk came back from before that. The result took `log` from the mirror and `log.1` from the disk, so it lacked a generation that both had.

**Cause.** Disk or mirror is chosen name by name, and after a renaming one name means two files. Undoing the new rule was not enough: a mirror's `log` that was longer won as well.

**Fix.** Where a mirror has seen a name take part in a renaming, it may only lengthen the disk's file, or fill its holes.

**Test.** `test_after_a_power_cut_that_undoes_a_rotation_no_log_is_lost` in `tests/system/test_stale_mirror.py`.
