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

The spread is not only noise. The cell with the longest round trip averaged 0.58, and that with the shortest 0.47. Every run was `late`, which [is known to move shares](../bugs/share-turns-on-phase.md), and phase matters among real flows too. These runs cannot tell either from a fault in the users' model, and the sum would hide such a fault.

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

## The later changes, up to 6aa21f81

Another model, which wrote none of them, read these. It ran nothing, and changed no test.

| test | verdict | why |
|---|---|---|
| `test_what_a_failed_search_discards_is_not_delivered_though_the_next_succeeds` | Weaker | The count of `delivered` rows had to equal what the device received. Now only the first and last rows are checked, so a wrong fate between them passes. The count was unsteady: [about one stream in ten lost a packet](../bugs/delivered-to-nobody-on-a-lan.md) as a round failed, which is put down to the endpoint's kernel |
| `test_stock_kernel.py`, all four | Weaker on time | Same scripts and assertions, but the guest's clock is three to six times as slow. Every limit inside the guest, such as the stop at 5 s behind, is that much looser |
| `test_the_far_side_of_a_partition_makes_no_result_of_its_own`, `test_a_majority_without_the_client_makes_no_result_until_the_sides_meet` | Same assertions, another workload | A run of 4 s could end before the cut. It is now set to 600 s, and each side is stopped after the cut. So neither test covers sides that reach the run's `duration` while they are apart |
| `test_a_slow_client_keeps_a_majority_that_has_finished_up` | Weaker in its set-up | It no longer asks that `status` has h0 down at the deadline after the cut, and waits for h0's log instead. Its last assertion is the same. `test_a_majority_that_has_finished_stays_up` still asks that of the same cut |
| `test_a_slow_name_server_loses_no_host_and_hides_no_run` | Slightly weaker | It bars all five connections, the new spare one too, but still waits for only four new ones. Its assertions are the same |
| `test_a_pause_near_the_limit_is_either_late_or_a_loss[2.3]` | As strict as the promise | The pause grows by the time for which the other hosts' heartbeat threads waited for a core. [The promise](../../docs/promises.md) does not count time for which those hosts stand still. On idle cores it is as before |
| `test_a_host_that_was_not_in_an_unsealed_run_does_not_pass_over_it` | Follows a deliberate change | Hosts with a read-only disk now hand over their unsealed records. It asked that `up` refuse, and now that `fetch last` give an `incomplete` result with epochs. The disk fails at 2 s, not at the start. The refusal of `last` before that is the same |
| `test_changes_that_leave_no_old_bytes_behind_get_no_warning` | Follows a deliberate change | [`touch` now gets the warning](../bugs/sweep-maps-stale-temporary-file.md), so the file is only opened for writing |
| `test_the_links_of_a_lost_controller_count_for_the_next` | Follows a deliberate change | It also expects the lost controller in `apps` |
| `Machines.streams`, and its other callers | As strict | It waits for five connections. Each caller bars the same stream as before |
| `test_a_packet_is_delivered_only_if_somebody_answers_for_its_address` | As strict | It waits until the neighbour's entry is not `INCOMPLETE`, rather than `FAILED`. Same fates |
| `Notices.APlanThatASecondChangeAltersIsDueOnceThatIsKnown` | Stricter | It checks the whole order, and also a publisher that wakes late |
| `test_a_ground_link_has_its_own_delay_until_a_trace_gives_one` | Stricter | The times must be equal, not within 0.2 ms |
| Open bugs' tests of twelve hosts on two cores, a live end of a fade, and a host that returns by hand | As strict or stricter | Moved to `tests/system`. The first has the same cut and assertion, but now runs alone. The others have more cases |
| `RestingSeeds`, `MirroredFiles`, `SupersededMirrors`, `Detours`, `test_check_gives_no_figure_that_only_a_run_can`, `test_a_copy_that_was_made_non_blocking_soon_takes_any_write`, `test_a_host_that_died_before_a_third_came_up_writes_no_other_result`, `test_a_run_that_may_have_read_old_bytes_is_not_counted_in_silence` | As strict | Set-up is shared with new cases. The old cases keep their seeds and assertions |
