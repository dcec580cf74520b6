# Changed tests and arguments since 7c64d223, checked independently

A model that wrote none of the changes read every test, reference model and pinned value that was changed, moved or deleted from 7c64d223 to b5121b8d, and the arguments in `admitted-*.md`.
Verdicts are from reading, unless a run is mentioned. Runs used a build of fa6d7ea0 on a busy machine.

## Weaker

| test | verdict |
|---|---|
| `test_a_run_ends_though_the_connection_for_records_passes_nothing` | It had to bar new calls, or the stream is mended. But the bar lasts 12 s and the limit is 30 s, so it would pass without the cut that it tests. With a bar of 5 s it passed, and no host was cut. With 600 s it is as strict as before, and the run ended in 15 s |
| `Measures.SkipTakesALineAlikeWhateverElseItsFileHas` | Added and then narrowed. Dropping an inner key with a number is [argued](../bugs/skip-drops-the-healthy-lines.md), though the manual's row for `skip` has no such exception. Dropping `"events": [{"kind": "aborted"}]` is not argued |
| `Measures.OneAnswerAmongTimeoutsIsNoMean` | Added and then narrowed: one answer beside one timeout is no longer tested. [The reason](../bugs/one-sample-hides-timeouts.md) holds, but that mean hides a timeout |
| `test_two_real_flows_and_two_users_halve_a_slow_cell` | One cell was too noisy to judge. But 10% on the sum of eight is looser, and errors of opposite sign cancel, which was how the bug showed. No cell has a limit of its own |

## As strict or stricter

| test | why |
|---|---|
| `reference_model.cc` | Three old rules were wrong. The new ones call the product's `keeps_order_when_cut`, `as_landed` and `longest_traced_delay`, so it cannot catch a slip in those, and shares the [open overtaking](../bugs/overtaking-on-a-link-that-orders-may-cut.md). Each rule has a system test too |
| `earlier-formats.toml`, and five files of unit tests | Only `set format = 8` became 9 |
| `test_nat_lets_the_endpoints_own_server_be_reached...` | It wanted no row for a packet, against promise 2. It now wants `no_route`, for IPv6 too |
| `Obstructions.AnEmptyListUndoesTheInheritedOne` | A default that nothing takes is now refused. Same assertions |
| Open bugs' tests of resets, lost holders, the last epoch, rounding, traced delay and ignored files | Moved to `tests/system`, and the same or wider. The wait for a new mirror went from 10 s to 40 s and then 60 s; the five promises give no time for it |
| `test_frames_that_die_with_the_cable_have_rows` | Deleted, and then restored as an open bug, with the same assertion |
| Blame's burst, the page's layout, CUBIC's slow start | Stricter |
| `mesh_test.cc`, `byte_stream_test.cc`, `choked_peer_test.cc`, `load_balancer_test.cc`, `test_old_store.py`, the slow name server | Only shared code moved, or a type changed |

## Steadiness

33 system tests that use the clock, nearly all of them new, passed three times of three, six at a time on two cores. Those added after fa6d7ea0 were only read.

| test | risk |
|---|---|
| `test_two_real_flows_and_two_users_halve_a_slow_cell` | On two cores the share was 0.480, 0.468 and 0.478, against a floor of 0.45. A steady bias uses half of the margin. On one crowded core it was 0.502 |
| `test_a_late_answer_is_listed_once_though_the_controllers_host_is_lost` | It waits for the view of 6 s, not for an answer in time. If a busy machine makes those between late, a second listing is right, and the test fails |
| `test_a_burst_of_skeins_own_work_is_not_put_down_to_other_work` | It needs its `alone` mark. On a core with three spinning programs it failed ten times of ten, blaming stalls |

## Arguments that something is no bug, or cannot be fixed

| argument | verdict |
|---|---|
| [Packets](admitted-edge.md) at `eth0` down, and at a new hardware address | Hold. The counts add up, and promise 2 defines `delivered` so |
| `count_taken` after 500 ms | Not settled. It admits an understated `released_ns`, with no test or known issue |
| [An agreement](admitted-faults.md) in loose order; others' standstill; stalls not counted as behind; a death before the start | Hold |
| A slow host | Holds for endpoints. It does not say why slow link state on a host with no satellites must stop the run |
| 21 s behind, and a lag of 17 s | Plausible, but neither was repeated. They are unexplained, not shown to be no bug |
| A sudden slew | Holds for prevention. But the next heartbeat shows the slew, so a result could say that a release may have been early. Promise 1 does not list this exception |
| [Live events](admitted-routes.md) under `balance` | Holds. Sixteen more pairs of runs, with delays and losses too, had equal synthetic totals |
| A traced link's rate | Holds, and the manual gives the exception |
| [Disks](admitted-store.md) put back to mid-run, and removed runs on old disks | Hold. The disks are the same in both histories |
| A mirror's change in place | Holds, and the result marks the file |
| `not saved` after a signal | Only not seen, as its row says |
| A sync of 20 s; `last` with a dropped host; `runs` and `fetch` beside a stalled disk | Not tried, as their rows say. They are open, with no test or known issue |
