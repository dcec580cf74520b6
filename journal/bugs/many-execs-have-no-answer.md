# Many `exec`s at once had no answer in time

**Found by** a model, in an independent check of 0.5.0's fixes, as a lead.

**How it showed.** Of 80 commands that each sorted 300,000 lines, started at once on three cores, 33 never ran. Of 200, 154 did not. Each exited with 1, and said that the host did not answer.

**Cause.** The first commands took the cores, and `exec` gave the host only 2.5 s for each handshake. Meanwhile each client called again every 0.2 s, in case a packet had been lost, which gave the host more handshakes to do.

**Fix.** `exec` and `attach` try for up to 30 s at each step, while the host's machine takes the call. Only calls and questions are repeated, never the command. A client whose last call was taken and not answered calls again after 2 s, not 0.2 s. All 80 then ran in 9 s, and all 200 in 21 s.

**What failed.** With the longer wait alone, 142 of 200 still failed: the repeated calls kept the host from finishing any.

**Cost.** `exec` takes 30 s to give up on a host that hangs. A machine that is gone is reported as soon as before.

**Test.** `test_exec_waits_for_a_host_that_is_slow_to_answer_its_call` in `tests/system/test_waiting_out_stalls.py`. The slower calling has no test of its own, and was run once at each size.
