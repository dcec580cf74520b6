# A second cluster took the first one's data folders

**Found by** a model, in an independent check of 0.5.0.

**How it showed.** It had the same machines and ports. Its `rm last` removed the first's run.

**Cause.** The same address and port were taken for the same host, whichever cluster it was of. Two files in one folder shared `h0/` likewise.

**Fix.** A folder passes only to keys that have replaced the earlier ones, in the same folder of the same client machine. A mark beside each data folder applies that rule to folders that two files name.

**Cost.** A file that is made anew elsewhere no longer inherits the folders. `up` says where they are.

**Test.** `test_over_ssh_a_second_cluster_on_the_same_machines_keeps_to_itself` in `tests/system/test_new_cluster_file.py`, and `test_a_second_cluster_in_one_folder_does_not_get_the_first_ones_runs` in `tests/system/test_edited_cluster_file.py`.

`test_over_ssh_results_carry_over_to_a_new_file_and_back` asked for the bug: it kept both sets of keys. Its successor checks the same carrying over, there and back, with one set in place at a time.
