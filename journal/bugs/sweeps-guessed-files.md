# A sweep guessed which files its commands read

To know whether a finished run could be kept, a sweep imitated the shell to find the files that a command names. It then guessed which of them were output.

Today it reads no commands. It [watches the scenario's folder](../../docs/sweep.md#changed-files) and the applications' `inputs`, and each run's writes there are [its own](../scratch-files-of-a-sweep.md). That replaced most of the fixes below.

## A copy of a sweep's runs forgot which files they had

**Found by** a model's reading of the code, which then repeated.

**How it showed.** With only `runs/` copied to a new folder, a sweep kept those runs after their settings file had changed, and added new ones to the same mean.

**Cause.** The notes of files were in `.pending/`, and a run without notes is taken for one of 0.3.0.

**Fix.** [Each result holds its own notes](#an-interrupted-second-try-brought-a-spoiled-run-back).

**Test.** `test_a_copy_of_the_runs_alone_knows_their_files` in `tests/system/test_sweep_inputs.py`.

**Cost.** None. A sweep of 0.3.1 must be resumed once before its `runs/` alone has them.

**Since then** [one rule](../a-sweep-is-told.md) has replaced this mend, and its tests stand for those above.

## A sweep that was killed refused its own log

**Found by** an independent check run by a model (its `clients` part).

**How it showed.** After SIGKILL or SIGHUP, the same command said that `errors.log` had changed. The killed run had added to it.

**Cause.** Only the end of a run marked a file as written, and a killed sweep never gets there.

**Fix.** A run's notes have each file's size. A run with no noted end is compared with the files as they are now, by the usual rules.

**Test.** `test_a_log_that_only_an_interrupted_run_wrote_is_output` in `tests/system/test_sweep_programs.py`.

**Since then** [one rule](../a-sweep-is-told.md) has replaced this mend, and its tests stand for those above.

## An interrupted second try brought a spoiled run back

**Found by** an independent check run by a model (its `clients` part).

**How it showed.** A run was left out because its settings file had changed. Ctrl-C came while it was being done again, and the next resume counted the old run: a mean of 50.5 in place of 1.

**Cause.** A run had one file of notes. A new try wrote over it, while the old result stayed, and the two were then read as a pair.

**Fix.** A result has its own notes, `.skein.files`, which are moved into place with it. A try's are apart. Those of 0.3.1 move into their result on a resume, unless a later try had begun. That result is done again.

**Test.** `test_a_spoiled_run_stays_out_when_its_second_try_is_interrupted` in `tests/system/test_sweep_inputs.py`.

**Cost.** One more small file for each run with applications.

**Since then** [one rule](../a-sweep-is-told.md) has replaced this mend, and its tests stand for those above.

## A sweep stopped watching a file that was made after Ctrl-C

**Found by** an independent check run by a model (its `clients` part).

**How it showed.** The user stopped a sweep whose program was missing, built it and resumed. A later edit then passed, and one mean mixed both versions. So it did with a settings file that was made, or after SIGKILL added to, before the resume.

**Cause.** The notes did not say whether a try had noted its end. So [every change since an unfinished try](#a-sweep-that-was-killed-refused-its-own-log) was put down to that try, and the file was output for good.

**Fix.** Notes begin with `begun` or `ended`, and ended ones are final. After a kill, a change is the run's own only if the file is known to be output, is redirected to, or is named like a log. Any other new file stays watched until a later run writes it.

**Test.** `test_a_program_that_was_supplied_after_an_interrupt_is_watched`, `test_settings_that_were_added_after_an_interrupt_are_refused` and `test_a_program_that_a_killed_sweeps_run_made_is_output` in `tests/system/test_sweep_inputs.py`.

**Cost.** A resume is refused, with the file's name, if only the killed run wrote a file that finished runs name too, and nothing marks it as output.

**Since then** [one rule](../a-sweep-is-told.md) has replaced this mend, and its tests stand for those above.

## A sweep kept the run during which a program was edited

**Found by** an independent check run by a model (its `clients` part).

**How it showed.** The next run was refused, with "put it back". After that the sweep counted the run that had used the edited program: scores of 1, 100 and 1.

**Cause.** A run was judged by the files as it began.

**Fix.** A run during which an input changed is left out of the tables, and done again when the sweep is resumed. Until then the sweep exits with 5.

**Test.** `test_a_run_during_which_a_file_changed_is_done_again` in `tests/system/test_sweep_inputs.py`. `test_a_program_that_changes_during_a_sweep_gets_no_run` had required that such a run be counted, and now requires that it is not.

**Since then** [one rule](../a-sweep-is-told.md) has replaced this mend, and its tests stand for those above.

## A sweep still mixed two programs' runs

**Found by** an independent check run by a model (its part on the fixes to the model, notices and files).

**How it showed.** An edit went unseen if the command was `cd sub && sh app.sh` or `sh $PWD/app.sh`, or if it was made during the first run.

**Cause.** Words were looked up only as written, in the working folder. A file that had changed during every run so far was taken for output.

**Fix.** They are also looked up after each `cd`, with `$PWD`, `$HOME` and `~` filled in. A script or an executable is never output.

**Test.** `test_a_program_that_changes_during_a_sweep_gets_no_run` in `tests/system/test_sweep_truth.py`.

**Since then** [one rule](../a-sweep-is-told.md) has replaced this mend, and its tests stand for those above.

## A sweep missed nine ways of changing a settings file

**Found by** an independent check run by a model (its `clients` part).

**How it showed.** One arm had runs of two settings, with no note, if the file had been empty or absent, was emptied or removed, had been touched or edited during a run, or was named with a backslash or after two `cd`s.

**Cause.** Empty and absent files were not noted. Any change during a run made a file that is no program output for good.

**Fix.** Absence is a content like any other. A file that one finished run left alone is input, unless a run made it, redirected to it or only added to its end. A change of its time alone hides nothing. Escapes and chains of `cd` are followed.

No call that an ordinary user may make says which process wrote a file. So a user who makes a file, or only adds to its end, while a run is under way is taken for that run. Refusing those too was weighed, but it would refuse every log.

The first try also refused a user who had added the file for want of which every run had failed. An older test caught that. A run with a failed application is in no mean, so it now fixes nothing.

**Cost.** An existing file that only some runs rewrite, with no redirection in the command, is refused. The message says to put it in `$SKEIN_OUT`.

**Test.** `tests/system/test_sweep_inputs.py`.

**Since then** [one rule](../a-sweep-is-told.md) has replaced this mend, and its tests stand for those above.

## A sweep missed a changed file whose name was computed

**Found by** a model's reading of the code, which then repeated.

**How it showed.** With `cat in_$(expr 1 + 1)`, an edit to `in_2` passed, and one mean mixed both versions. So it was with a pattern such as `*.conf`, a name past a loop's 256th turn or the 1,024th word of braces, and a file that only the program opens.

**Cause.** A sweep read commands, and did not run them.

**Fix.** It [watches the scenario's whole folder](../a-sweep-is-told.md#which-files), and each application's `inputs`.

**Test.** `test_a_change_to_a_file_whose_name_is_computed_is_refused` in `tests/system/test_sweep_inputs.py`.

**Failed tries.** [Braces](#a-sweep-missed-a-changed-file-that-was-named-behind-braces) could be worked out, and were for a time. The rest were weighed, and not built. To run `$(...)` would repeat its effects outside the endpoint. A pattern such as `*` also matches the runs' output and the user's other files, and would refuse sound sweeps. To see what programs open needs ptrace or a seccomp stop at each `open`, which changes their timing.

## A sweep missed a changed file that was named behind braces

**Found by** a model's reading of the code, which then repeated.

**How it showed.** With `cat in_{1..3}` or `for n in {1..3}; do cat in_$n; done`, an edit to `in_2` passed, and one mean mixed both versions.

**Cause.** [Only a loop's list](#a-sweep-missed-a-changed-file-that-a-loops-second-line-named) was expanded, and only by its first `{a,b}`.

**Fix.** Every word is expanded as bash would: lists, ranges with steps and leading zeros, and braces within or after braces.

**Test.** `test_a_file_named_by_a_range_is_seen` and `test_a_changed_program_is_seen` in `tests/system/test_sweep_programs.py`.

**Cost.** None. A word gives at most 1,024 names, so [the rest are not seen](#a-sweep-missed-a-changed-file-whose-name-was-computed).

**Since then** [one rule](../a-sweep-is-told.md) has replaced this mend, and its tests stand for those above.

## A sweep missed a changed file that a loop's second line named

**Found by** an independent check run by a model (its `output-fixes` part).

**How it showed.** If the list of a `for` loop went on after a backslash, or was bash's `{a,b}`, an edit to `b.sh` passed and one mean mixed both versions.

**Cause.** The list ended at the first newline, escaped or not, and braces were plain letters.

**Fix.** Continued lines are joined before a script is read, and a word of a loop's list stands for each choice in its first braces.

**Test.** `test_a_changed_program_is_seen` in `tests/system/test_sweep_programs.py`.

**Cost.** None. Ranges such as `{1..3}` [came later](#a-sweep-missed-a-changed-file-that-was-named-behind-braces).

**Since then** [one rule](../a-sweep-is-told.md) has replaced this mend, and its tests stand for those above.

## A sweep missed a changed file whose name was part of a word

**Found by** an independent check run by a model (its `clients` part).

**How it showed.** An edit between two sweeps passed with `sh $SKEIN_ENDPOINT.sh`, `curl -d @body.json` or `-cp a.jar:b.jar`, and one mean mixed both versions.

**Cause.** skein's own variables [were not filled in](#a-sweep-missed-a-changed-file-that-a-command-named-through-skein_seed), and a word was not parted at `@` or `:`.

**Fix.** The parts of a word between `@`, `:`, `!`, brackets and braces are names too, and so is what follows a short option, as in `-frules`.

**Test.** `test_a_change_between_sweeps_is_refused` in `tests/system/test_sweep_inputs.py`.

**Cost.** A few more files are looked for before each run.

**Since then** [one rule](../a-sweep-is-told.md) has replaced this mend, and its tests stand for those above.

## A sweep missed a changed file that a command named through `$SKEIN_SEED`

**Found by** a model's reading of the code, which then repeated.

**How it showed.** A sweep of `cat in_$SKEIN_SEED.txt` kept its finished runs after that file had changed. So it did with `$SKEIN_ENDPOINT`, `$SKEIN_DURATION_S`, and the variable of a `for` loop.

**Cause.** [The sweep filled in](#a-sweep-missed-a-change-to-a-program-that-a-variable-names) only the scenario's variables, its own environment, and plain assignments.

**Fix.** It gets skein's own variables from the function that the launcher uses, and reads a script once for each turn of its loops, up to 256. Notes now have a heading, so that a file which those of 0.3.1 lack is not taken for a new one.

**Test.** `test_a_file_named_by_one_of_skeins_variables_is_seen`, `test_a_changed_program_is_seen[in a loop]` and `test_a_copy_of_the_runs_alone_knows_their_files[True]`.

## A sweep missed a change to a program that a variable names

**Found by** an independent check run by a model (its `operator` part).

**How it showed.** After an edit to `./send_${algo}.sh`, `${build}/send.sh` or a program on `PATH`, a resumed sweep averaged old and new runs.

**Cause.** [The earlier fix](#after-a-script-was-edited-one-arm-mixed-two-programs-runs) filled in only `$PWD`, `$HOME` and `~`.

**Fix.** The sweep fills in the scenario's variables, the application's `env`, its own environment and the command's plain assignments. It looks words up on `PATH` too. It runs nothing, so a name that comes from a pattern or from a command's output stays unseen.

**Test.** `tests/system/test_sweep_programs.py`.

**Failed tries.** Noting every program on `PATH` under its bare name would have refused a sweep that varies `PATH` on purpose. Such a program is noted under its path.

**Since then** [one rule](../a-sweep-is-told.md) has replaced this mend, and its tests stand for those above.

## A file that was saved unchanged passed for a sweep's output

**Found by** an independent check run by a model (its `clients` part).

**How it showed.** A settings file was saved with the same content during the first run, and edited later. The resumed sweep averaged both versions, with status 0.

**Cause.** A write that changed nothing counted as a change, so the file seemed to change in every run.

**Fix.** Such a file stays watched until a run really changes it. If later runs leave another version alone, the runs that had the first are done again.

**Test.** `test_a_file_that_every_run_so_far_has_only_touched_is_watched` and `test_a_run_that_touched_a_file_is_done_again_if_later_runs_had_another` in `tests/system/test_sweep_inputs.py`.

**Cost.** A sweep is refused if the user removes a file that each run rewrote unchanged, and that no command redirects to.

**Since then** [one rule](../a-sweep-is-told.md) has replaced this mend, and its tests stand for those above.

## A sweep stopped watching a program that was rebuilt

**Found by** an independent check run by a model (its `clients` part).

**How it showed.** The user ran `make clean; make` during a sweep with two jobs. Runs of both programs counted, and `--redo` ended with status 0.

**Cause.** While another run was under way, any absent file passed for one that runs make and remove. The run that began without the program then seemed to have made it, so it was output for good.

**Fix.** No run starts without a file that every finished run had. A program that was there when the sweep began, and comes back during a run, spoils that run.

**Test.** `test_a_program_that_is_rebuilt_between_runs_side_by_side_stays_watched` in `tests/system/test_sweep_inputs.py`.

**Cost.** Runs that come due during a rebuild fail, as they did with one job, and need a resume.

**Since then** [one rule](../a-sweep-is-told.md) has replaced this mend, and its tests stand for those above.

## A long loop hid the files that later loops named

**Found by** an independent check run by a model (its `input-fixes` part).

**How it showed.** After `for try in {1..100}`, only three of the nine files that two nested loops named were watched.

**Cause.** With [the fix for braces](#a-sweep-missed-a-changed-file-that-was-named-behind-braces), which no release had, the range took 100 of a command's 256 turns.

**Fix.** A command is also read with each range as one turn.

**Test.** `test_a_file_named_by_a_range_is_seen` in `tests/system/test_sweep_programs.py`.

**Cost.** None.

**Since then** [one rule](../a-sweep-is-told.md) has replaced this mend, and its tests stand for those above.

## A sweep refused a program that its own command makes

**Found by** an independent check run by a model (its `operator` part).

**How it showed.** A command that builds its script for each arm failed the sweep with "has changed". A log that only an interrupted run had written blocked resuming for good. Both worked in 0.3.0.

**Cause.** [The check for changed programs](#a-sweep-still-mixed-two-programs-runs) never took a script for output, and noted nothing at the end of an unfinished run.

**Fix.** A program is output if a run made it, or if a run wrote it and a command says that it does, as with `>` or `-o`. An unfinished run's notes show which files are output, but do not fix any file's content.

**Test.** `test_a_command_may_make_its_own_program` and `test_a_log_that_only_an_interrupted_run_wrote_is_output` in `tests/system/test_sweep_programs.py`.

**Cost.** An existing program that a run rewrites in another way, as `make` with varied flags does, cannot be told from one that is edited meanwhile. That is still refused, and the message says to build it in `$SKEIN_OUT`.

**Since then** [one rule](../a-sweep-is-told.md) has replaced this mend, and its tests stand for those above.

## A sweep refused a mend that was made while it ran

**Found by** an independent check run by a model (its `clients` part).

**How it showed.** Every run had failed, and the user mended the script. All later runs were refused with "put it back", though the same command then ran them. A missing program that was supplied in that way was never watched again.

**Cause.** Only a resume told a run with a failed application from one that succeeded. And a file that appeared during any run was output for good.

**Fix.** The end of a run tells them apart too. A file that appears during a failing run stays watched until a later run writes it.

**Test.** `test_a_failing_program_may_be_mended_while_the_sweep_goes_on` in `tests/system/test_sweep_inputs.py`.

**Cost.** None.

**Since then** [one rule](../a-sweep-is-told.md) has replaced this mend, and its tests stand for those above.

## After a script was edited, one arm mixed two programs' runs

**Found by** an independent check run by a model (its `study` part).

**How it showed.** More seeds in the same folder gave one mean and interval over the old script's runs and the new one's.

**Cause.** A run's name covers its scenario and input files, but not what its commands name.

**Fix.** Each run notes the digests of the files that its commands name. A sweep refuses to resume, or to start a further run, once one differs.

**Test.** `test_a_sweep_does_not_resume_with_another_program` and `test_a_program_that_changes_during_a_sweep_gets_no_run` in `tests/system/test_sweep_truth.py`.

**Failed tries.** Putting the digests in the run's name would redo every run of a command that names its own log. Taking any file that changed during a run for output would miss a script that is edited then. Taking for output only what changed during every run [refused logs](#a-sweep-took-a-log-for-a-program), and [missed an edit in the first run](#a-sweep-still-mixed-two-programs-runs).

**Cost.** Each such file is read once, and again whenever its time changes. Runs of earlier releases have no notes, and are not checked.

**Since then** [one rule](../a-sweep-is-told.md) has replaced this mend, and its tests stand for those above.

## A sweep took a log for a program

**Found by** an independent check run by a model (its part on the fixes to the model, notices and files). It came with [the check for changed programs](#after-a-script-was-edited-one-arm-mixed-two-programs-runs), and was in no release.

**How it showed.** A command appended to `errors.log`, and one run wrote nothing. Once another run had written, every later one was refused.

**Cause.** A file was output only if every run had written to it.

**Fix.** One run's writing is enough, unless the file is executable or named like a script.

**Test.** `test_a_log_that_only_some_runs_write_is_no_program` in `tests/system/test_sweep_truth.py`.

**Cost.** A file of settings that is edited during a run is taken for output.

**Since then** [one rule](../a-sweep-is-told.md) has replaced this mend, and its tests stand for those above.

## A run that outlived its sweep counted as having had a newer file

**Found by** a model's reading of the code, which then repeated.

**How it showed.** A sweep on a cluster was killed in its first run, and the user then made a settings file that the command reads. The resumed sweep took that run up, did the next with the file, and averaged both with status 0.

**Cause.** Before a run was taken up, only the files that it began with were compared. One that had appeared was then noted as the run's own.

**Fix.** Such a run is done again, unless the new file is known to be output, is redirected to, or is named like a log.

**Test.** `test_a_run_that_outlived_its_sweep_is_done_again_if_a_file_has_appeared` in `tests/system/test_sweep_inputs.py`.

**Cost.** A first run that made a named file itself, outside `$SKEIN_OUT`, is done twice after a kill.

**Since then** [one rule](../a-sweep-is-told.md) has replaced this mend, and its tests stand for those above.

## After an upgrade, a killed sweep was refused for its own log

**Found by** a model's reading of the code, which then repeated with release 0.3.1.

**How it showed.** A sweep of 0.3.1 was killed in the first run that added to `errors.log`. That release resumed it, but the new one said that the file had changed.

**Cause.** A run's name covers its scenario's format, so the killed try's notes were under a name that nothing looked for.

**Fix.** The notes of every try that 0.3.1 left are read, for files that are named like a log or redirected to.

**Test.** `test_a_log_that_only_an_earlier_releases_killed_try_wrote_is_output` in `tests/system/test_sweep_inputs.py`.

**Cost.** None.

**Since then** [one rule](../a-sweep-is-told.md) has replaced this mend, and its tests stand for those above.
