# A variable that fills only an overridden setting can be varied

**Who found it.** A model, in an independent check of the clients on the way to 0.5.1.

**How it showed.** `--vary variables.r=1,50` gave equal arms, where `${r}` was in a rate that a trace or an endpoint's own key replaced.

**Cause.** A setting that a variable fills counts as the file's own, which the file may override.

**Fix.** None yet, and none was tried. It was first [argued to be no bug](varied-loss-undone-by-a-trace.md), but that holds only if there is an application or a controller.

**Test.** `test_a_variable_that_only_fills_an_overridden_setting_is_refused`, which is expected to fail.
