# A sweep stopped watching a file that was made after Ctrl-C

**Found by** an independent check run by a model (its `clients` part).

**How it showed.** The user stopped a sweep whose program was missing, built it and resumed. A later edit then passed, and one mean mixed both versions. So it did with a settings file that was made, or after SIGKILL added to, before the resume.

**Cause.** The notes did not say whether a try had noted its end. So [every change since an unfinished try](bug-crashed-sweep-refuses-its-log.md) was put down to that try, and the file was output for good.

**Fix.** Notes begin with `begun` or `ended`, and ended ones are final. After a kill, a change is the run's own only if the file is known to be output, is redirected to, or is named like a log. Any other new file stays watched until a later run writes it.

**Test.** `test_a_program_that_was_supplied_after_an_interrupt_is_watched`, `test_settings_that_were_added_after_an_interrupt_are_refused` and `test_a_program_that_a_killed_sweeps_run_made_is_output` in `tests/system/test_sweep_inputs.py`.

**Cost.** A resume is refused, with the file's name, if only the killed run wrote a file that finished runs name too, and nothing marks it as output.

**Since then** [one rule](a-sweep-is-told.md) has replaced this mend, and its tests stand for those above.
