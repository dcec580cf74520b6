# A machine that died while copying its output left its run with no result

**Found by** a model, in an independent check of the operator's tools.

**How it showed.** `fetch` exited 5 for good, saying that the store lacked applications' files. Both mirrors had the records and the output.

**Cause.** The records named files that no host had. Those might be in the rest of a backup, so the hosts wrote no result.

**Fix.** Missing files hold a result back only if their host's whole part or `cut-N` is there. Otherwise the rule for a lost disk decides, and a mirror stands in.

**Test.** `test_a_disk_that_is_lost_while_its_output_is_copied_leaves_a_result` in `tests/system/test_lost_holders.py`.
