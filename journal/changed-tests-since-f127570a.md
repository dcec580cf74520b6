# Changed tests since f127570a, file by file

A model that wrote none of the changes read the lines that each file of tests lost from f127570a to cb6b267b, and the changes to the store's tests that came with protocol 12. It left `reference_model.cc` to the three earlier checks.
Verdicts are from reading, unless a run is mentioned. Runs used a build of 384b3d1b, on four shared cores of a machine with a load of 45 to 145.

## Still weaker

`test_two_real_flows_and_two_users_halve_a_slow_cell` began, after f127570a, as an open bug's test: one cell, whose share had to be from 0.45 to 0.55. It now asks that of the sum of eight cells. Neither stricter form is steady, so it is unchanged.

| form | passed | shares |
|---|---|---|
| The one cell, as first written | 7 of 10 | 0.442 to 0.504 |
| Each of the eight cells | 0 of 10 | 0.442 to 0.619 |
| Their sum, as now | 10 of 10 | 0.491 to 0.521 |

The spread is not only noise. The cell with the longest round trip averaged 0.58, and that with the shortest 0.47. Every run was `late`, which [is known to move shares](bugs/share-turns-on-phase.md), and phase matters among real flows too. These runs cannot tell either from a fault in the users' model, and the sum would hide such a fault.

## Weakened, and mended after this check

| test | what was lost, and is back |
|---|---|
| `test_a_new_mirror_makes_no_queue_and_starves_in_none` | It too began after f127570a, with a limit of 200 ms on the worst delay, and then had only one of 5 ms on the median queue. With no rival traffic, the largest queue must now be under 25 kB, or 10 ms, too. The bug kept 30 to 57 kB waiting. That passed ten times of ten, and was not run against the bug. A limit of 5 ms on the largest would have failed one of ten earlier runs, with 12,849 bytes |
| `test_over_ssh_a_second_cluster_on_the_same_machines_keeps_to_itself` | It looked at the second cluster's runs only before the first came back. Where both can be up, it looks afterwards again |
| `test_a_run_that_was_changed_by_hand_does_not_count` | The new rule is in the changelog. But the test no longer asked that a sweep's stored scenario has the live change |
| `TraceFile.ItMayStartAtAnOffset` | Format 10 has another mean. The old one, which stored scenarios keep, was no longer pinned with an offset |

## Following a change that the changelog names

| test | change |
|---|---|
| `test_sweep.py`: a sweep of 0.2.0, and another release's runs | Every run of another release is done again |
| `test_sweep.py`: the failed application. `test_sweep_inputs.py`: the mended program | A failed run is done again once its files change. This check added the changelog's line. With `--ignore`, the first has its old assertions |
| `test_arms_and_checks.py` | `--arm` no longer orders the arms |
| `test_orbit.py` | A packet that finds no member has the fleet's name. Same rows and fates |
| `test_partial_views.py`, `test_network_faults.py` | A client on the smaller side gets a draft. The old assertions hold for an even split and for the larger side |
| `test_new_cluster_file.py`: results that carry over | They do so only in the same folder, once the old keys are gone |
| `test_only_skeins_own_pipes_are_kept_blocking` | A copy of the output no longer stays non-blocking. Three new tests cover the copy, and the other three values are as before |
| `TraceFile.InFormat9ItsLastRowWeighsInTheMeanUntilTheRunEnds`, `RecordedTrace.RowsWithNoRateDoNotSetThePaceOfPings` | Format 10 reads these traces otherwise. Both keep their figures for format 9 |
| `test_what_lent_hosts_removed_is_not_removed_when_they_return` | Joining two clusters deletes no result. It asked for such a deletion, and now wants both runs byte for byte. `test_a_dropped_hosts_leftovers_revive_no_removed_run` asks that a removal lasts |

## As strict or stricter

| test | why |
|---|---|
| `test_stalls.py` | The stall in the set-up became a function. Same pause and assertion for one host, and new cases for two |
| `test_routing.py` | Hypatia's bad file is named for 700 ms, not 7 ns. Same refusals |
| `support/link_probe.py`, `support/cluster.py` | New verbs and parameters, whose defaults do as before |
| `test_devices.py` | The hole is punched at a second port too. The test of `attach` is in `test_attach.py`, with every assertion |
| `test_slow_surroundings.py` | Its functions moved to `support`. New calls are barred for longer than the limit, which is the same |
| `test_each_segment_that_the_cable_has_no_room_for_has_a_row` | It also runs beside an interface's own queue, which must be left as it was |
| `test_a_renamed_folder_is_kept_as_the_run_saw_it` | It needs files that are not copied beforehand, so it ignores them. Same command and assertion |
| `LoadBalancer.ItsRowsFormNoLoopAndNoDeadEndOnAnySky` | The old twelve skies and twelve more, with the same checks. Its floor of 100 split rows only shows that they were tried, and is now over all 24 |
| Open bugs' tests of a LAN's absent members, a relieved host, a traced queue, a read-only mapped file, a returning host and stale holders | Moved to `tests/system`, and the same or wider |
| Open bugs' tests of an idle variable and of shifted rows | Now unit tests, with more cases and the message. They no longer go through `skein check` |
| `test_output_notifier.py` | Still open, with the same assertions. It takes any exit status, so that it fails on the output. Two of its tests depend on a race, and may pass |
| `earlier-formats.toml`, and the warnings in unit tests | Only the newest format's number changed, beside new samples and warnings |

The other files lost only imports or set-up, or have an entry in [the first](changed-tests-of-0.5.1.md), [second](changed-tests-since-7c64d223.md) or [third check](changed-tests-since-004af504.md).
