# Changed tests, checked independently

A model that wrote none of the changes read every test that was changed or deleted from f127570a to 3b6a77d0.
Verdicts are from reading, unless a run is mentioned. Each run was made once, with a build of 6c16e3e3 on four cores.

## Still weaker

| test | verdict |
|---|---|
| `test_in_loose_order_a_host_waits_for_a_peer_once_much_has_piled_up_for_it` | Added and deleted since 0.5.0. It asked for a lower limit that was itself a bug, so it had to change. But its successor, `ChokedPeer`, marks the peer as choked itself. It does not show that a full backlog chokes a peer and drops nothing. A second test now does |
| `test_the_users_of_a_lost_host_start_anew_on_the_others` (loosened before 0.5.0) | Judging one second was wrong on a machine that stalls. But the median of seconds 7 to 11 passes if users stop for good in the last two. Also asking `objects[10] + objects[11] > 300` closes that. Runs gave 503 and 505, and met the old limit too. That has since been added |
| `test_a_burst_of_skeins_own_work_is_not_put_down_to_other_work` (before 0.5.0) | The shorter run is justified. Doubling the burst from 20 to 40 ms makes the case easier. With 20 ms and the short run, both cases passed. It has 20 ms again |
| `test_a_paused_host_is_named_and_not_those_that_waited_for_it` (before 0.5.0) | The old test was wrong, since nobody waits for a host that has been relieved. The assertions are the same, but blame for a host with only satellites was no longer tested. It has since got a test of its own |
| `test_four_hundred_endpoints_reach_each_other` (before 0.5.0) | As strict on delivery. Its limit in time went from 8 s to the 60 s of a wait, not to 10 min. It would no longer show the stall of 8 s that it once found |

## Weakened, and mended after this check

| test | what was lost, and is back |
|---|---|
| `test_a_partition_degrades_the_run`, with the minority | The old test was wrong: it saved the smaller side's account. The new one at first checked the promises only on the draft. It now checks the saved result too |
| `test_the_far_side_of_a_partition_makes_no_result_of_its_own` | With three hosts of six, the far side was no majority. A second test has the old five hosts |
| `test_rm_last_spares_the_run_before_one_whose_host_was_replaced` | It ran only with the mirrors deleted. It now runs both ways |
| `test_a_client_at_one_end_of_a_broken_link_never_has_the_other_end_down` | A new test had taken its `alone` mark |

The first three cases were run in a like form, and passed.

## Justified, and as strict or stricter

| test | why |
|---|---|
| `Trial.pause` | It times a pause from the stop, not the signal, so a pause is never shorter than stated. That added 0.01 to 0.04 ms in four runs. The system's own race was fixed too, with a test that has no clock |
| `Membership.ABrokenLinksStreamsGoByARelay...` | Its heartbeats now carry what real ones do. Same times |
| `test_a_run_that_lost_its_only_host_keeps_its_place` | It needs a run with no records, so it deletes the new mirrors. Same assertions |
| `test_new_cluster_file.py` | The old test asked for a second cluster to take the first one's folders. Its case of another folder is now asserted the other way round. The journal records that cost |
| Sweeps over another release's runs, and four of `WatchedSweep` | They tested documented behaviour, which mixed two models in one comparison. Behaviour, manual and tests changed together |
| A sweep's run with live changes, the failed application, the mended program, the order of arms | Each asked for a bug or leaned on one. Each new rule has its own test |
| Hypatia's published paths | It writes the empty steps too. Same paths |
| `test_orbit.py`, `endpoint_links_test.cc` | An empty receiver hid a fleet's losses. They now ask for its name |
| `OwnLinks` | They leaned on rounding that was a bug. `RowSpans` tests such rows |
| `PlainRoutes` in `steering_test.cc` | Stricter: it no longer rounds as the solver does |
| `Verdict.ValidUpToTheLimits` | Its stop was at time 0, before what it counts. Same limits |
| `open_bug` | Stricter: only a failed assertion counts, and a steady one may not pass |
| The tests of `attach` and of another user's temporary file | Moved, with every assertion. The first now has a queue of 1 s. Later tests of `attach` resolve ARP before they pause the cable, and one sends a burst before that |
| `test_changes_meet_queues.py` | Its seeds now cover each queue length, and an exception is gone |
| The stall of two hosts in the set-up | The first form passed without the fix, says its commit. The new one stalls both |
| `test_what_a_devices_veth_drops_has_rows` | Another stand-in for a full backlog. Same assertion |
| Format 8 in warnings, and users' new signatures | No meaning or limit changed |

## Pinned values and the plain model

The digests of `varying-link` and `busy-cells` moved because draws have new keys. The commit says that the old keys give the old digests. This check did not repeat that. The other two digests are unchanged.

The plain model's new rules each follow a recorded bug, which has a system test of its own. In three places the model now follows the engine, so their agreement proves less:

- `is_spared` keeps the queue of a link that ends in the epoch of a host's loss, even if that host has no part in it.
- `wire_keeps_order` has the engine's margin of one window. `test_wire_to_a_server.py` checks the order independently.
- An ended link's rate and loss come from the product's `isl_settings` and `isl_limiter`.
