# A variable that fills only an overridden setting can be varied

**Who found it.** A model, in an independent check of the clients on the way to 0.5.1.

**How it showed.** `--vary variables.r=1,50` gave equal arms, where `${r}` was in a rate that a trace or an endpoint's own key replaced.

**Cause.** A setting that a variable fills counts as the file's own, which the file may override.

**Fix.** The checks for undone keys note every setting that the file undoes. A variable that `--set`, an arm or `--vary` gave is refused if it fills only those, and no application, controller or preset's name gets it. One that fills no setting is left alone: another arm may use it.

It was first [argued to be no bug](varied-loss-undone-by-a-trace.md), which holds only if there is an application or a controller. The opposite fault went with it: a number that was a whole setting kept its variable's origin, and so was refused though an application used the variable too.

**Test.** `IdleSettings.AVariableThatIsSetIsRefusedOnlyIfNothingTakesIt`.
