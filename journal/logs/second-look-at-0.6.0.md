# A second look at the fixes of 0.6.0

Fixes have often brought new bugs. So a model that wrote none of these tried them with other samples, and read every test that had lost lines since 0.5.1.

## What was tried

| fix | how | outcome |
|---|---|---|
| Logs of pings | 90 random logs in nine forms, with spikes, duplicates, wraps, offsets, `hold` and `repeat`. A separate script gave each packet's fate and delay | Right, but for [the length of a repeat](../bugs/repeated-log-has-the-wrong-length.md) in 6. Five were refused, since two replies had one time and no numbers |
| Live rises in rate | 56 random fades to a few kbit/s, with up to three rises, held outages, cells and four disciplines, live against planned | Every packet alike |
| Routes | Options, host routes, IPv6 and a bounced link, on two links with a LAN | As `ip route` was told |
| Attached containers | Routes and rules that go round the cable, before and after attaching | Refused, or `degraded` |
| A result of 0.5.1 | With a holed log, a short track and `--scale`: fetched, replayed and run again | The same tables |
| A sweep's failures | iperf3 and curl, printed among other text, in logs and packed | Found, but not in a text file that begins with other text, or outside `$SKEIN_OUT`. The manual says where skein looks |
| A sweep's copies | A store that is full, or `noexec` | Both fail with the system's error, where the overlays worked. `inputs` is the remedy for both |

## The changed tests

| test | judgement |
|---|---|
| A far host gives its satellites away, at 8 ms in place of 30 ms | The old one required a run to go on at 9 s behind, which promise 1 now forbids. Its assertions are the same, and its workload is kept in a test of the stop. That test asserts the reason, and not the 5 s |
| The sweep's scratch files | Those removed were of the overlays: layers, stale mappings, and old temporary files in sight. Mappings, hard links, sockets and huge files of others each have a test of the right answer, where some had one of a warning. A run's sight of an ignored file is gone by design |
| `test_page_moments.py` | It now chooses the pair that it used to get by default. Nothing else changed |
| `test_handovers_after_a_stop.py` | Stricter: each table must lie on its own side of the stop |
| `RecordedLog.WhatIsPossibleButUnlikelyIsNamed` | Weaker: it had moved to format 10, which left four warnings untested in the present one. They are tested there again |
| Tests that gained `trace_end`, `track_end` or `trace_holes` | They state what was the default, and assert the same |
| The plain model | It follows a new rule, by which a lost host takes terminals' queues. The comparison is as exact |
| Capacity's advice | They asserted the advice that was the bug |

## Two failures of the whole suite

`test_a_sweep_repeats_a_run_that_lost_a_host_and_keeps_the_degraded_one` required a sweep with `--hosts 3` to repeat its run on two, which is what forming groups from the hosts that are up was meant to end. It now brings the host back, and requires three. Its other checks are as they were.

`test_a_second_host_is_lost_while_the_others_agree_on_the_first` failed once, at a load of 170 from other tests. Its log shows that h3 had stood still for 27% of the time and had given up all its satellites just before it was cut off, so the line that the test waits for had no cause to appear. It is unchanged.
