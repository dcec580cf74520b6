# A drawn `time.offset` had forwarding state refused

**Found by.** A model, in an independent attempt to break the fixes of 0.5.1.

**How it showed.** Each seed got another epoch, and at a dilation of 10 six of ten were refused.

**Cause.** Two fixes met. Rows must keep their lengths, and follow the orbits, so what the run's start left of a row had to fit the epoch. No release had this.

**Fix.** With an offset, only rows that lie wholly within the run ask for an epoch. A row that is written to start in the last epoch still does, as an event would.

**Test.** `test_what_the_run_cuts_off_a_row_asks_for_no_shorter_epoch`.
