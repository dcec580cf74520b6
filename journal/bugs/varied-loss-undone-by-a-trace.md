# Varying a loss did nothing under a trace

**Who found it.** A model, in an independent check of input files on the way to 0.5.1.

**How it showed.** `--vary terminal.loss=0,0.3` gave equal arms if a trace gave the loss throughout. So did any default of terminals if there were only ground links.

**Cause.** The check knew of traced rates and delays, and passed over a default that had no heir at all.

**Fix.** Both are refused with the cause.

**Test.** `IdleSettings.AKeyThatIsSetIsRefusedOnlyIfNothingTakesIt`.

**Left as it is.** A variable is not refused if the setting that it fills is overridden. Every application and the controller get it too, so nothing shows that it is idle, and the run is the one that the file states. With neither, it [is now refused](idle-variable-can-be-varied.md).
