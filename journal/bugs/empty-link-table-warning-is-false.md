# The warning of an empty table of links was false for a shell

**Who found it.** A model, in an independent check of input files on the way to 0.5.1.

**How it showed.** An empty `isls.txt` left its shell with no links. The warning said that it changed none.

**Cause.** It was worded for `isl.links`, which adds to a grid.

**Fix.** It says that the file gives no links.

**Test.** `test_an_empty_table_of_links_is_warned_of`.
