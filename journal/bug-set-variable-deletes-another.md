# `--set` of one variable deleted another

**Found by** an independent check run by a model (its `clients` part).

**How it showed.** With the variables `up_rate` and `up_rate_max`, `--set variables.up_rate=800` removed the second. The command ran with it empty, under `valid`.

**Cause.** A key withdraws its alternatives, and that rule was applied in every table, the user's own `variables` and `env` too.

**Fix.** The keys of those two tables replace nothing.

**Test.** `Misreading.AVariableIsNoAlternativeToAnother`.

**Failed try.** The first test compared scenarios' fingerprints, and passed without the fix: they leave out variables. It now compares the layered tables.
