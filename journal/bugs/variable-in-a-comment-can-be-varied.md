# A variable that only a comment named could be varied

**Found by.** A model, in a second independent attempt to break the fixes of 0.5.1.

**How it showed.** The sweep compared equal arms.

**Cause.** [The search for a variable's use](unknown-variable-not-refused.md) went through the file's text. No release had this.

**Fix.** It goes through the parsed settings.

**Test.** `Layers.AVariableThatACommandNamesNeedsNoDefault`.
