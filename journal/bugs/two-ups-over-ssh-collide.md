# Of two `cluster up` at once over ssh, one failed

**Found by** a model, in an independent check of the operator's tools.

**How it showed.** It printed errors of `mv`.

**Cause.** Both unpacked into one folder, and each removed it.

**Fix.** The folder is named for its shell's process.

**Test.** `test_two_commands_may_send_the_file_at_once`, in `tests/system/test_edited_cluster_file.py`.
