# After `cluster down`, the view stayed at `saving`

**Found by** an independent check run by a model (its `operator-fixes` part).

**How it showed.** `cluster down` was given during a run. In 5 of 10 tries `status --view` read `saving` for good.

**Cause.** [An earlier fix](bug-view-ends-with-stale-verdict.md) made the view wait for the saved result. The hosts were gone before it had read that, and with none in reach it looked no further.

**Fix.** It looks even then. If it had seen the hosts finish, it reads `ended`, and says that its summary is the last that it heard. If not, it reads `no answer`. It shows the result once a host is back.

That missed one case. If the last host to answer said that it had left the run, and then none answered, the view went on asking and stayed at `saving`. It now reads `no answer` there too.

**Test.** `test_a_view_ends_though_the_hosts_go_before_it_has_the_result` and `test_a_view_stops_saying_saving_if_the_last_host_that_it_heard_had_left_the_run` in `tests/system/test_live_answers.py`.

**Cost.** None.
