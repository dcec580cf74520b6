# A server's last notice was missing after a cut

**Who found it.** A model, as a lead in an independent check on the way to 0.5.1.

**How it showed.** Of seven kinds of cut and pause, one showed it. h1 and h2 lost each other, and the log took h2 down. A reader on h0 was never told that h2's endpoint had no link. In four others it was told, but `notices.csv` went on with the other side's notices.

**Cause.** A host ended an endpoint's notices only if it had itself lost that endpoint's host.

**Fix.** It also does so when the log takes that host down. The table has none of that endpoint's after its last.

**Test.** `test_notices_end_for_a_host_that_only_another_has_lost`.
