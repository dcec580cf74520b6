# A translated ping log was refused

**Found by** a model, in a check of how skein reads logs and matrices.

**How it showed.** Logs in Chinese, Japanese, Russian, Ukrainian, Czech and Finnish were refused, with a false cause.

**Cause.** The reader looked for ` ms` and ` icmp_seq=`, which iputils translates.

**Fix.** A line is known by its stamp and the numbers after its `=` signs.

**Test.** `PingProbes.EveryFormOfLogGivesItsLinkBack`. Its translated lines are made up after the forms that the finder gave.

**Cost.** Nothing.
