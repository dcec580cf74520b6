# With `on_host_loss = "stop"`, a result lacked a confirmed event

**Found by** a model's reading of the code.

**How it showed.** Four hosts were cut into two pairs. An event that was asked for just then was confirmed by h0 and h1, as they lost the others. h1 died in the grace, so h2 and h3 became the larger side, and the result was theirs.

**Cause.** Hosts counted as outvoted only once the log had routed round them, which it never does in a run that stops on a loss.

**Fix.** In such a run, hosts that took no part in a decision on requests are outvoted once a majority has confirmed it.

**Test.** `test_sides.py::test_a_run_that_stops_on_a_loss_keeps_an_event_that_was_confirmed_across_the_cut`.

**Cost.** None. The record exists in parts of format 4, and the merge reads it as before.
