# A stop kept an overloaded run going

**Found by** a model, in a check of runs at their limits.

**How it showed.** A run with fifteen times too much load stopped by itself after 7 s. With Ctrl-C at 3.5 s it took 42 s.

**Cause.** A stop is dated by the clock, so the engine works through all traffic up to it. The limit of 5 s behind was not looked at after a stop.

**Fix.** The limit holds until the packets have reached the stop, as it does until the end of a whole run. The result then has the earlier stop, and is `late`.

**Test.** `FirstHost.ARunThatWasAskedToStopStillFallsOnlyFiveSecondsBehind`.

**Cost.** None.
