# Changed tests and arguments since 004af504, checked independently

A model that wrote none of the changes read every test, reference model and promise that was changed, moved or deleted from 004af504 to f37aa81b, four tests that changed earlier, and two arguments.
Verdicts are from reading, unless a run is mentioned. Each run was made once, on a busy machine, with a working build from about f2f7a3c3.

## Weaker

| test or promise | verdict |
|---|---|
| Promise 1, "Catching up" | The exception of 30 s for a relief was taken out and [put back](../bugs/run-far-behind-is-not-stopped.md), because runs that used to finish were stopped. That reason holds, and the promises and `test_slow_machines.py` are as at 004af504. But the promise is weaker than at 7c64d223, with no open test or known issue |
| `test_a_file_that_never_rests_keeps_its_name_only_if_it_is_of_one_instant` | The old test was not wrong: it wanted a sound copy after a disk's loss. The new one accepts a mixture that is set apart, and a run took that arm. The wrong answer is fixed, but the loss remains, and the README no longer lists it |
| `test_a_new_mirror_makes_no_queue_and_starves_in_none` | The old workload filled the link itself. But the old limit was on the worst delay, and a median passes with the queue full for nearly half of the time. A run had a median of 8,340 bytes, and at most 8,618 |
| `test_two_real_flows_and_two_users_halve_a_slow_cell` | Unchanged since [the last check](changed-tests-since-7c64d223.md). No cell has a limit of its own, so errors of opposite sign still cancel |

## As strict or stricter

| test | why |
|---|---|
| `FirstHost.ABacklogGetsAsLongToClearAsItTookToPileUp` | Only loose order has a backlog, and the test now asks for it. Same times |
| `reference_model.cc` | The old rules kept a lost host's queues, forgot a cut link's order and ignored events' rates. It now calls the product's `rate_to_pass_on`, so it cannot catch a slip there. Each rule has a system test too |
| Open bugs' tests of a lost host's queue, order under a controller, superseded mirrors and an attached interface that is down | Moved to `tests/system`, and the same or wider. That of mirrors now waits, but for exact counts |
| Open bugs' tests of joined frames and of a live fade | The fixed case is in `tests/system`, and what is left is still an open test. The fade has a steady load in place of bulk users |
| `test_a_change_to_a_temporary_file_shows_through_an_earlier_mapping` | An open bug's test again, since its fix was taken out, with the fix's own tests |
| `test_the_next_fetch_clears_what_a_killed_one_left...` | The old signal raced with the folder's lock. A whole fetch now runs beside the paused one. Same final assertion |
| `test_a_run_that_never_began_is_not_named` | Its faked state must lack the client's note too. Same assertions |
| `test_hosts_that_start_empty_once_change_no_result`, and two of `test_rival_results.py` | They wanted `up` to succeed while a saved run was missing. They now want exactly 5 |
| Two tests of a new hardware address | They wait for the old address to go. Same pings |
| `Merge.TrafficThatBothSidesOfAPartitionCarryCountsOnce`, `Merge.NamesStayText` | Exact values for part format 8. Earlier formats are still pinned |
| `MirroredFiles`, `SupersededMirrors`, `ShapedEdgeTest`, `stock_kernel.py` | Only the set-up changed |
| `test_slow_disk.py`, `test_empty_link_table.py`, `IdleSettings`, `Measures`, `earlier-formats.toml` | More cases or assertions, or a message's new words |
| `test_nat_lets_the_endpoints_own_server_be_reached...` | It wanted no row for a packet, against promise 2. It now wants `no_route` in both versions of IP, and an identical replay |
| `Fit.AddsToAWeighedHostOnlyWhatItsRehearsalEndedTooSoonFor` | The old value lacked the recorder's 32 MiB. Same tolerances |
| `test_a_late_answer_is_listed_once_though_the_controllers_host_is_lost` | The old wait did not show that an answer had come in time. Same assertion, and a run passed |
| `test_a_backlog_for_a_stalled_host_holds_up_no_other_endpoint` | Still open. Larger datagrams make it harder, with the same limit |

## Arguments that something is no bug, or cannot be fixed

| argument | verdict |
|---|---|
| [The mean depends on `duration`](../queues-under-traces-and-changes.md#the-mean-depends-on-duration) | Holds in part. Without the last row, a trace that ends low has the old bug. But one that ends high has that symptom now: the same early packets wait 0.5 s or 4.5 s, by `duration` alone, which under `end_with` is only a limit. No third rule was tried, and a sentence in the manual is no fix |
| [A variable whose setting is overridden](../bugs/varied-loss-undone-by-a-trace.md) | Holds if there is an application or a controller. Both reported cases have neither, so there the variable is plainly idle, and the arms are equal. That case is open |

Since then, the relief's exception, the file that never rests and both arguments are open bugs, with tests. [A later check](changed-tests-since-f127570a.md) took up the other two weaker tests.
