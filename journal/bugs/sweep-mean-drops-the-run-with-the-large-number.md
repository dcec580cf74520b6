# A mean left out the run with the large number

**Found by** a model, in a test of the clients.

**How it showed.** `took 20s`, `took 1m30s` and `took 22s` gave a mean of 21 s. So it went with `4,100`, a word in JSON, and a blank cell under `measures`.

**Cause.** Only some kinds of unread number were marked as in doubt.

**Fix.** A number that only some of an arm's counted runs have is in doubt, whatever the cause.

**Test.** `test_a_number_that_one_run_lacks_has_no_mean`.

**Cost.** A number that a program prints only at times has no mean, unless `measures` names it with `skip = ""`.
