# A setting's text had a second meaning

Settings pass through the command line, layers of presets, and [a resolved scenario](../resolved-scenario.md) that is printed and parsed again. Each step had defaults of its own, which changed a value, dropped a key or blamed the wrong line.

The rule is that [a setting](../../docs/scenario.md#changing-a-scenario-for-one-run) changes only its key and that key's alternatives, and that a resolved scenario reads back as it was written.

## `check` refuses some of `run`'s options

**Found by** an independent check run by a model (its `leads` part).

**How it showed.** It exited with 2, though the manual says that it takes `run`'s options.

**Cause.** It declares only some of them.

**Fix.** Both commands declare one `RunArguments`. `check` previews an offline run as one, and refuses a bad `--out` or `--view-address` in `run`'s words.

**Test.** `test_check_takes_runs_options` and `test_check_refuses_options_as_run_does` in `tests/system/test_early_refusals.py`.

## An event with two nodes was confirmed, and changed one

**Found by** an independent check run by a model (its `leads` part).

**How it showed.** `skein event node=a node=b down=true` answered with a time, and left `a` up.

**Cause.** An event's keys are read as `--set` is, where the last one wins.

**Fix.** A key that is given twice is refused.

**Test.** `Misreading.AnEventDropsNoKey`.

## A slip in an event's node was blamed on its key

**Found by** an independent check of 0.3.0, run by a model (its part on refusals).

**How it showed.** An event that set `loss` on "hom" was told that only a terminal's link has `loss`, with no word of the name.

**Cause.** Satellites' names are looked up later, so a name that was no endpoint's was taken for a satellite's.

**Fix.** The message says that no endpoint has that name.

**Test.** `Misreading.ASlipInAnEventsSubjectIsNotBlamedOnItsKey`.

## `--hosts 010` was read as 8

**Found by** a model's reading of the code, and confirmed.

**Cause.** CLI11 reads integers with a base of 0. So it was with `--workers`, `--jobs` and a packet's id. The resolver reads each part of an IPv4 address likewise.

**Fix.** Those options go through `whole_number()`, which takes decimal digits only. An address given to `cluster init` or `--view-address` loses its leading zeros. `--cores`, `--seeds`, ports, `--scale` and `--set` never read octal.

**Tests.** `tests/system/test_command_line_numbers.py` and `decimal_test.cc`.

## `at=+40s` held from 40 s

**Found by** an independent check run by a model (its `study` part).

**How it showed.** An event meant for 40 s from now was made for 40 s from the run's start.

**Cause.** A quantity may have a plus sign, and it was taken as that.

**Fix.** A request whose `at` or `until` starts with a plus is refused, and the message says how times count.

**Test.** `Misreading.AnEventsTimeIsNeverTakenForOneFromNow`.

## Some traces and tracks were refused for the wrong cause

**Found by** an independent check of 0.3.0, run by a model (its part on refusals).

**How it showed.** A date with PM, or in ISO's basic form, was told to put the year first or to give a unit. A loss of 24 was not told that a bare loss is a fraction.

**Cause.** The first check to fail gave the message.

**Fix.** Those dates are read, and the other messages name their causes.

**Test.** The dates and refusals of `tests/unit/model/scenario/trace_file_test.cc`.

## A gateway named with a space at its end could not be replayed

**Found by** an independent check run by a model (its `operator` part).

**How it showed.** `replay` called a sound result damaged.

**Cause.** Tables are read with their cells trimmed, so the name was not found.

**Fix.** A replay reads nodes' names as they were written.

**Test.** `test_a_gateways_name_keeps_its_spaces` in `tests/system/test_replay_any_result.py`.

**Failed tries.** Looking names up trimmed would have confused "Madrid " with "Madrid", which one scenario may both have.

## A command with three single quotes cannot be replayed

**Found by** an independent check run by a model (its `review` part).

**How it showed.** `replay` exited with 2, at a line that the user had never seen.

**Cause.** The scenario is printed with toml++'s default formatter and parsed again, and that does not survive such text.

**Fix.** It is printed with the flags that the resolved scenario uses, which escape everything.

**Test.** `test_any_command_is_replayed_without_its_endpoints_host` in `tests/system/test_replay_any_result.py`.

## A large scenario gives a result that cannot be replayed

**Found by** an independent check run by a model (its `stress` part).

**How it showed.** A legal scenario of 13 MB did.

**Cause.** The resolved text is longer, and is held to the same limit.

**Fix.** A scenario in a result's folder may have 256 MB, which `replay` and `report` allowed already. So that every result fits, a scenario whose resolved text passes 128 MB is refused at the start. A user's own file keeps its limit of 16 MB.

**Test.** `test_a_results_scenario_may_be_longer_than_a_users_file` in `tests/system/test_replay_any_result.py`.

**Failed tries.** One higher limit for all files cannot work: the resolved text of the longest legal file is longer again.

## `run` names a line of the resolved scenario

**Found by** an independent check run by a model (its `leads` part).

**How it showed.** The message named line 83 of a file with four.

**Cause.** Nodes' names are looked up when the network is built, and a run builds it from the resolved scenario.

**Fix.** `run` and `sweep` hold the events of the user's file against the sky before they ask any host.

**Test.** `test_an_impossible_event_is_refused_with_its_line` in `tests/system/test_early_refusals.py`.

**Cost.** A run with events builds its sky once more at the start, without the synthetic terminals.

## `--set` could make `--vary` do nothing

**Found by** an independent check run by a model (its `leads` part).

**How it showed.** With `--set terminal.up_queue=50ms --vary terminal.queue=10ms,500ms` both arms had a queue of 50 ms, and the sweep found no difference.

**Cause.** A key withdraws its alternatives only from lower layers, and both options were in one layer.

**Fix.** `--vary` is a layer of its own, above `--set`.

**Test.** `Misreading.WhatIsVariedLiesOverWhatIsSet`.

## `--set shells.1` changed the shell named 2

**Found by** an independent check run by a model (its `clients` part).

**How it showed.** With shells named `1` and `2`, both `shells.1.altitude` and `shells.2.altitude` changed the second.

**Cause.** A number in range was taken for a position, with no look at the names.

**Fix.** A number that names one entry and counts another is refused.

**Test.** `Misreading.ANumberThatNamesOneEntryAndCountsAnotherIsRefused`.

## `--set` of a table removed the preset's other keys

**Found by** an independent check run by a model (its `study` part).

**How it showed.** `--set 'handover={during_outage="drop"}'` ran the `starlink` preset with no outages, though the same line in the file kept them.

**Cause.** The value replaced whatever was under its key.

**Fix.** A table is set key by key, at any depth and in an entry of a list too. Lists are still replaced whole.

**Test.** `Misreading.ATableThatIsSetLiesOverThePresetsAsOneInTheFileDoes`.

**Cost.** `--set env={}` no longer empties a table.

## `--set` of one variable deleted another

**Found by** an independent check run by a model (its `clients` part).

**How it showed.** With the variables `up_rate` and `up_rate_max`, `--set variables.up_rate=800` removed the second. The command ran with it empty, under `valid`.

**Cause.** A key withdraws its alternatives, and that rule was applied in every table, the user's own `variables` and `env` too.

**Fix.** The keys of those two tables replace nothing.

**Test.** `Misreading.AVariableIsNoAlternativeToAnother`.

**Failed try.** The first test compared scenarios' fingerprints, and passed without the fix: they leave out variables. It now compares the layered tables.

## `--vary` dropped a burst that `--set` gave

**Found by** an independent check run by a model (its `clients` part).

**How it showed.** `--set terminal.loss_burst=100ms --vary terminal.loss=1%,2%` gave independent loss in every run, and the page said that the setting had been applied.

**Cause.** [An earlier fix](#--set-could-make---vary-do-nothing) made `--vary` a layer above `--set`, and a key withdraws its `_burst` and `_max` from lower layers.

**Fix.** Those add to their key and do not hide it, so one that was typed stays.

**Test.** `Misreading.WhatIsVariedKeepsTheBurstOrMaximumThatIsSet`.
