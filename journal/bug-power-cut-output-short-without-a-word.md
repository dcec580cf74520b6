# After a power cut, output was short without a word

**Found by** an independent check run by a model (its `history` part).

**How it showed.** A host lost power just after its application had closed a file of 8 MiB, and was back before the result was made. The result had 2 MiB, and no warning. If the host came back later, `--revision latest` had the same bytes and dropped the first revision's warning.

**Cause.** Files that were rescued from a dead host's disk counted as files that it had stored itself, and only the lack of those gave the warning.

**Fix.** A result warns that output may lack its end whenever it has rescued files of a host that did not end its part. Results that are already stored keep their warnings.

**Test.** `test_the_result_has_a_dead_hosts_output` in `tests/system/test_mirrored_output.py`.

**Cost.** None. Output is still not synced during a run, so a power cut takes what had reached neither the disk nor a mirror.
