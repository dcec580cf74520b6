# A sweep's result lacked some changed scratch files

**Found by** a model, in an independent check of 0.5.0.

**How it showed.** After `mv fast.conf active.conf`, where both had one size and date, the result had no `active.conf`. As root, it also lacked the files of a renamed folder.

**Cause.** A file passed for unchanged by its size and date alone. And an overlay renames a folder by noting its old name in an attribute, so the layer has none of its files.

**Fix.** `apps/sandbox/layer_changes.cc` compares a digest of the bytes too, and follows those attributes. It costs a read of each copy whose size and date are as before.

Reading the code showed the opposite fault as well. A file that skein had copied beforehand was kept if somebody else changed or removed its original meanwhile. Such copies are now noted as the run starts, and compared with the notes.

**Tests.** `test_a_file_that_keeps_its_size_and_date_is_kept`, `test_a_renamed_folder_is_kept_as_the_run_saw_it` and `test_what_others_change_in_a_temporary_folder_is_not_kept` in `tests/system/test_sweep_scratch_as_files.py`.
