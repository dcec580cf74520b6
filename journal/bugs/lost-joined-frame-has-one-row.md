# A joined frame that `attach --interface` has no room for gets one row

**Found by** a model, reading the project's documents.

**How it showed.** While the cable's outer end was stopped, a machine on the wire sent more pairs of joined UDP segments than the socket could hold. The run was `degraded`, but each lost pair had one row.

**Cause.** A packet socket counts only the frames that it drops, and frees them unread.

**Fix.** None yet.

| weighed, and not built | |
|---|---|
| A filter that adds up segments | It needs eBPF, and so root |
| The interface's own counts | A veth or a tap counts a joined frame as one too |
| A second socket that keeps only headers | It fills as well, a little later |

**Test.** `tests/open_bugs/test_rows_of_a_cable.py`.
