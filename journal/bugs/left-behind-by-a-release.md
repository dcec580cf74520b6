# A rule changed, and what depended on it was forgotten

Stored results were merged again by each new release's rules, and the manual kept an earlier release's facts.

Today a stored result [keeps its values](../saved-values.md), and `tests/system/test_manual.py` checks the manual's links and the scenario format that it states.

## The documents disagree with each other

**Found by** an independent check run by a model (its review of the documents).

**How it showed.** Seventeen pairs of statements conflicted, such as a harmless pause of 2 s or of 1.95 s. Thirteen links in the installed manual led nowhere.

**Cause.** Limits were added to one page when a test found them, and not to the others. The package leaves out files that the pages link to.

**Fix.** The statements now agree, with the stronger promise kept. [A dead client's result](results-from-partial-evidence.md#a-dead-clients-run-had-no-result-while-any-host-was-away) is a bug of its own. The installed manual has a copy of the examples, the presets and the two scripts that it links to.

**Test.** `test_the_installed_manuals_links_resolve` in `tests/system/test_install.py`.

**Cost.** The package grows by 0.9 MB before compression.

## The manual gave a wrong default format, and wrong releases for two columns

**Found by** an independent check run by a model (its `core` part).

**How it showed.** It gave 4 as the default `format`, which is 5, and said that results of 0.3.1 have `drop_rule` and endpoints' rows in `buckets.csv`.

**Cause.** The lines were not revised when the format rose, or named the wrong release.

**Fix.** They are corrected.

**Test.** `test_the_manual_gives_the_format_that_results_state` in `tests/system/test_manual.py`.

## A result of 0.2.0 lost values when 0.3.0 fetched it

**Found by** an independent check of 0.3.0, run by a model (its part on answers).

**How it showed.** Its servers' rates in `links.csv` were blank.

**Cause.** `fetch` merges the stored parts again, and the merge's rules had changed with no regard to the parts' format.

**Fix.** [The saved summary wins, and tables follow their parts' format](../saved-values.md).

**Test.** `test_every_file_has_the_values_that_it_had` in `tests/system/test_old_store.py`.

## A result of 0.2.0 was fetched with other hosts down

**Found by** an independent check run by a model (its `operator` part).

**How it showed.** A run whose links h0-h1, h1-h2 and h2-h3 were cut was saved by 0.2.0 with h0 and h2 down. Release 0.3.0 fetched it with h1 and h3 down, under the same revision id.

**Cause.** The merge decided anew which hosts were down, by the present rule.

**Fix.** A revision holds `summary.json` as it was first written. That text now decides every value that it has, and which hosts the other files take to be down (`saved_summary.cc`).

**Test.** `test_old_store.py::test_partitioned_runs_have_the_values_that_they_had`. Each of the three releases was built, and saved four partitioned runs. Every value of every file is compared with what that release wrote.
