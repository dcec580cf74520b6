# A default that a cell's neighbours inherit was refused

**Who found it.** A model, in an independent check of input files on the way to 0.5.1.

**How it showed.** `--set terminal.down_rate=…` exited 2 if the cell's one endpoint had its own rate.

**Cause.** [The check for idle defaults](varied-default-that-nothing-takes.md) listed the file's groups, and not the one that a cell makes.

**Fix.** Neighbours count as heirs.

**Test.** `IdleSettings.AKeyThatIsSetIsRefusedOnlyIfNothingTakesIt`.
