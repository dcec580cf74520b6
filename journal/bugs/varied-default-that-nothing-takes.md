# Varying a default did nothing if every endpoint had its own

**Found by.** A model, in an independent check of 0.5.1.

**How it showed.** `--vary terminal.loss=0%,50%` gave equal arms, with no warning. So did `handover.outage` and `endpoint.mtu`.

**Cause.** Only an endpoint's keys were checked for a dish that takes them.

**Fix.** A default that `--set`, an arm or `--vary` gives is refused if the file replaces it for every terminal or endpoint, by a key or by a trace of rates or delays.

**Test.** `IdleSettings.TheFileCannotUndoADefaultThatIsSetForAll`.
