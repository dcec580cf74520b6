# A lost host took all its users' counts with it

**Who found it.** A model, in an independent check of 0.5.0.

**How it showed.** With one host of three killed at 10 s, every earlier row of `users.csv` was short by over a third, and so were the summary's sums.

**Cause.** Workers handed their tallies in each second, but the host wrote them into its part only as the run ended.

**Fix.** They are written with the other records of each second, and so reach the disk and the mirrors as the run goes.

**Test.** `test_its_users_count_until_its_last_second`.
