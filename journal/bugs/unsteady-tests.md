# A test raced with the machine

These tests failed now and then on a busy machine. Some looked before a step had finished or counted on wall time, and others had met a real race in skein or an example.

The rule is to find the cause of each such failure. A test waits for a condition, or [uses no clock](../tests-without-a-clock.md).

## Tests read a figure before it was downloaded

**Found by** an independent check run by a model, in one of four runs of the system tests.

**How it showed.** `test_a_pings_throughput_is_what_it_sends` read an empty SVG.

**Cause.** Chromium makes an empty file of the final name, and then renames the finished download over it. `Browser.export` waited only for the name.
A tight loop that watched 25 downloads saw an empty file 103 times.

**Fix.** `Browser.export` waits for the file that has the content. It also presses the button by the keyboard, since a live figure can move between
the driver's aim and its click.

**Test.** Every test that exports a figure.

## The first move was not from the host that the test had slowed

**Found by** an independent check run by a model, in one of four runs of the system tests.

**How it showed.** `test_planes_leave_a_slow_host_and_no_packet_changes` saw planes leave h0 or h1 first, and not h2. On four cores it did so 2 times in 6.

**Cause.** The test was wrong, and the balancer right. Each of the test's hosts takes itself for a machine, and so puts its workers on the same cores as
the other two. In one failure `waits.csv` had h0 waiting for its own workers for 0.39 s of a second, and h2, the slowed one, for 0.44 s. The slowing also began
only after 1 to 1.5 s, and a host is judged by the better of its last two seconds.

**Fix.** The hosts get cores of their own, the test runs alone, and the slowing begins with the run. h2 now waits about eight times as long as the others.
The assertions are the same.

**The same mistake elsewhere.** Other tests took for granted that the machine was not busy:

- Those of moves, and one of cuts, relied on the lockstep test to choose exact order. They now ask for it.
- Up to eight runs of `test_a_host_is_lost_at_a_move` went at once, and one fell 5 s behind and stopped. Now at most two do.
- Three in `test_order.py` expect hosts to keep pace, and `test_a_light_real_time_run_is_valid_and_passes_its_replay` expects valid runs. They run alone.

**Test.** The same test, which passed 10 times in 10 on those four cores.

## The end of one large run stalled the applications of the next

**Found by** an independent check run by a model, in one of four runs of the system tests.

**How it showed.** `test_four_hundred_endpoints_reach_each_other[nobody]`, which follows the same test as root, delivered 8 of 800 packets in 8 s.

**Cause.** The kernel removes a run's network namespaces after the run has ended, all at one go, and holds its `rtnl` lock while it does. To look up
a name that has two addresses, glibc lists the interfaces, which takes that lock. So the next run's pings waited: 228 were seen in `rtnl_dumpit`.

With 400 endpoints the lock was held for about 0.5 s. But for each of an interface's files in sysfs, recent kernels search every mounted sysfs, and each endpoint
with an application has one. The pings that waited thus made their own wait longer. Beside 400 applications, the removal of only 50 endpoints held the
lock for 1.1 s, nearly all in `ilookup` under `__kernfs_remove`. That makes about 8 s for 400.

Later, two runs of CI in a row each failed in another test, whose program sent nothing for seconds just as this one ended. So it now has the machine to itself.

**Fix.** The sandbox's helper keeps the namespaces open. When the run is over, a child of it frees 32 at a time, and waits for their veths to leave the
hub before it frees more. Beside 400 applications, the removal of 200 endpoints now held the lock for at most 0.9 s at a time.

**Test.** `Removal.MoreStationsAreFreedOnlyOnceTheLastFewHaveGone`.

**Failed tries.** Polling workers at nice -20 were suspected of starving the kernel's threads, but the stacks showed none of that. Pacing the removal in
the host would have kept a cluster busy after its run, and the hosts of a run on one machine are killed at its end.

**Cost.** After a run with over 32 endpoints on a host, one `skein-helper` process stays for some seconds. It holds no application and no file of the
run. If closed TCP connections keep a batch from going, it waits 10 s and then leaves the rest to the kernel.

## A click on the globe missed its endpoint

**Found by** an independent check run by a model, in one of four runs of the system tests.

**How it showed.** `test_an_endpoint_is_chosen_on_the_globe` clicked where the ship had been, and the ship was not chosen.

**Cause.** That failure was not traced, but there were two ways to it. The banner could [move the globe](#the-live-page-moved-under-the-pointer-when-the-verdict-changed). And the page wrote
its point of view into its address 100 ms after the last frame of a turn, even if more were to come. With slow frames the test took that for the turn's
end, and looked for the ship on a globe that still moved. A refresh at that moment kept a half-turned globe, too.

**Fix.** The point of view is kept only when no turn is under way.

**Test.** The same test, also with a frame every 200 ms, which failed before the fix. It checks that the address does not change once it is written.

## Two tests looked at the wrong instant

**Found by** a whole run of CI.

**How it showed.** One test's teardown raised `ProcessLookupError`. `test_a_late_views_counters_have_no_losses_without_their_deliveries` read a counter of 0.

**Cause.** The tests listed processes with a glob for `/proc/*/environ`, which raises if a process ends between the listing and its `stat`. The other test read the counter as soon as the pair was shown, which can be before any row from after the loss has come.

**Fix.** The glob is for the folders alone, here and in one more test. The test waits for its first counted loss, and keeps its assertions.

**Test.** Those tests.

**The same again.** `test_output_outlives_every_process` once found its run still going, on a busy machine. It had waited until no process had the test's environment, which a dying process loses before its locks. It now waits for each process to end.

## mtr sent nothing for 7 s

**Found by** an independent check run by a model, in one of four runs of the system tests.

**How it showed.** In `test_traceroute_and_mtr_name_the_path_in_both_directions` no mtr sent anything from second 2 to 9. In the same seconds another test's
400 pings stood still.

**Cause.** That failure was not traced, but its partner's cause was: [the removal of 400 endpoints](#the-end-of-one-large-run-stalled-the-applications-of-the-next) held the
kernel's `rtnl` lock. There is one for the whole machine, and a program needs it to look up an endpoint's name.

**Fix.** The same: endpoints are removed a few at a time.

**Test.** `Removal.MoreStationsAreFreedOnlyOnceTheLastFewHaveGone`.

## A test of the report left out a packet's lag

**Found by** a model, in a run of the system tests on a busy machine.

**How it showed.** `test_the_report_draws_what_the_tables_hold` found one interval's delay drawn 0.4 ms too high.

**Cause.** The test was wrong. The emulator's error includes `lag_ns`, the time before the edge took a packet in, and one packet had 2.6 ms of it.
The test's sum left that out, which shows only after a stall.

**Fix.** The test adds it, with the same tolerance.

**Test.** The same test.

## The live page moved under the pointer when the verdict changed

**Found by** CI, where `test_the_table_holds_still_and_every_click_hits` failed, and traced by an independent check run by a model.

**How it showed.** On a busy machine a click chose the row above the one that it was aimed at, 5 times in 56.

**Cause.** The banner had the height of its text. When the verdict turned `late`, its reasons pushed all else down by 21 to 50 px. The page kept the
banner from shrinking, but not from growing. The test measured places from the banner's bottom, so only its clicks could show the move. The title,
the totals' notes and the chosen pair's news could gain a line in the same way.

**Fix.** Each of these has a fixed height. The reasons and the news scroll within theirs.

**Test.** The same test, at two widths. It measures places in the window, and forces six failed applications, then `late`, then `no answer`. It failed
at both widths before the fix.

**Cost.** A valid run's banner has an empty space, and a fourth reason takes scrolling.

## The video call sent a frame from within an outage that it knew of

**Found by** a model, in a run of the system tests on a busy machine.

**How it showed.** `test_one_command_compares_two_calls_on_two_hosts` saw a frame captured at 7.674 s, in an outage that ended at 7.677 s.

**Cause.** The example's sender forgot an outage when its `done` notice came. If it woke 3 ms late for a frame, the outage was gone before it asked.

**Fix.** It forgets only an outage that is cancelled.

**Test.** `test_a_frame_that_is_asked_about_late_is_still_within_its_outage`.

## The test of a wait's cause failed on a busy machine

**Found by** a run of the unit tests beside other work.

**How it showed.** `RealTime.AWaitIsPutDownToThePeerOrTheEdgeThatCausedIt` failed once. At a lower priority than three or six busy loops on its core, it failed every time.

**Cause.** The test held a host up for 300 ms of wall time. A thread that naps then woke over 2 ms late each time, and the meter rightly put all of that down to the host itself.

**Fix.** The test's threads poll, and a hold lasts until the host's thread has had 300 ms without a break. Its limits are the same.

**Test.** It passes beside those loops. The other `RealTime` tests go by a stepped clock, and assert nothing about wall time.

## A kill was dated a second after its signal

**Found by** a run of the system tests at a load of over 100.

**How it showed.** `test_a_killed_host_degrades_the_run[one]` found an `unrecorded_after_ns` of 1.158 s, against a kill at 2.257 s and a limit of 1 s.

**Cause.** `Trial.kill` noted the fault once the process had been reaped. The signal's time was not kept, but the test's last `status` answered at 1.07 s, and its seeded wait is 0.067 s. The host's entries and deliveries both end at 1.21 s. Its probe went on until 2.20 s, and its connections were reset at 2.22 s. So the process seems to have taken a second to end. In 81 later kills on crowded cores the longest took 0.17 s.

The first guess was the audit of lost frames, which `unrecorded_after_ns` waits for. That cost 48 ms, and the test would have failed without it.

**Fix.** A kill or a power cut is dated by its signal. The limits are the same, and the deadline for reporting a loss now starts at the signal too.

**Test.** Its five cases passed six times each, 16 at once on 8 cores.

## A move between survivors was counted against the lost host

**Found by** the same run.

**How it showed.** `test_a_host_is_lost_at_a_move[h1-kill-after]` expected 72 satellites to be down, and the result had 120.

**Cause.** h1 was lost with 120 at 1.7 s, and h0 took 48 of them over. Then h0 was slow, and gave them to h2 at 3.4 s. The test took every move that was not to the victim for one from it. The result was right.

**Fix.** Only a move from the victim takes satellites from it, and it must have had them. Other hosts may move its satellites only after their takeover.

**Test.** The new assertions hold of the result that failed.

## Stalls were put into tests on purpose

**Found by** a model that had written none of the tests. It stopped one of a test's processes for 0.5 to 0.6 s every few seconds, and delayed some of its commands by 1 to 1.5 s. Of 250 such runs, 2 failed. It then aimed stalls at the moments that looked worst.

| test | failed when | now |
|---|---|---|
| `test_stock_programs_work_over_both_ip_versions` | A host stood still as irtt finished. irtt waits only three round trips for its last answers | It waits up to 3 s |
| `test_a_kernel_accepts_marks_that_a_router_set_on_another_host_and_the_replay_has_them` | Its receivers began 3 s late | The senders wait for them, and the run ends with its programs |
| `test_the_users_of_a_lost_host_start_anew_on_the_others` | In loose order, a host stood still for 0.8 s of the one second that was judged: 93 objects, against a limit of 150 | The median of the last five seconds has that limit |
| `test_a_burst_of_skeins_own_work_is_not_put_down_to_other_work` | Other work, and a hypervisor that took 15% of the core, cost more in 3 s than the burst's 0.1 s. The blame was right | The run is only the burst's second, and the burst is twice as long. Its thread is still only 30% busy |

`test_ping_follows_the_published_curve` failed with no such help, at two tests to a core. For 2 s the median release was 0.22 ms late, against 0.04 to 0.11 ms otherwise, and ping was 0.55 ms off. It now runs alone, with the same limit of 0.5 ms.

**Tests that could miss their moment.**
- The test of a host's loss in the wait for a controller skipped if it came too late, and passed before the fix that it was written for. The controller now kills the host itself, once the scenario is stored, and cannot outlive the wait. Without that fix it fails 6 times in 6.
- The test of a move after a stop skipped if the move was agreed late. It now has the longest epoch, 10 s, and a light load under which only the paused host stands out. A miss would take a stall of about 8 s, and fails.
- The interrupt of that wait, and the long fat path's transfer, were tried again if they failed. Each now has one try.

**A wrong guess.** The teardown after 400 endpoints kills the helper that paces their removal. That held the `rtnl` lock for under 0.3 s, so it was left.

**What remains.** The fault tests were run at four times CI's density, and 3 of 228 failed. One run fell 5 s behind, and a cut of 1.85 s became a silence of 2 s. In the third, the victim had stood still for 56% of the time, and was relieved of its satellites before the test killed it. All three results were right. In a whole run of CI, planes moved only in tests that slow a host or its network.

## A victim had no satellites to lose

**Found by** CI, in `test_a_killed_host_degrades_the_run[two-at-once]`. It is the third failure above, which had been left.

**Cause.** CI kept no log of that run. But stopping one of its victims for two thirds of the first 2.2 s gives the same failure: the host "stood still for 70% of the time", and gave all its satellites away before it was killed. At a load of 75, one of three runs did so unaided. The result was right, and so was the relief. The test counted on something that skein did not promise.

**Fix.** [`--no-moves`](../a-slow-machine.md#holding-satellites-in-place) promises it, and the mark `no_moves` gives it to every test that counts on who has which satellites. Their limits, timing, loads, seeds and assertions are the same. Tests that slow a host or a network do not have it, so relief still acts there.

**Test.** Under the same stalls the victims now keep their satellites, three times in three. `test_a_host_that_was_relieved_takes_only_its_endpoint_down` has the case that CI met by chance, and `test_with_no_moves_a_slow_host_keeps_its_satellites` the option.

**What remains.** That test also asks that no lost packet was sent over 1 s before the kill. At a load of 75, with or without the option, the run was often over 1 s behind by then, and still had older packets in flight.

**CI then met that,** beside other work. The run was 1.7 s behind at the kill, at 3.07 s. The newest packet that had arrived was sent at 1.3 s, and the oldest lost one at 1.24 s, so the result was right. The test took the clock for the run's progress, which skein does not promise.
It now takes that from the probes' own logs: no lost packet was sent 0.9 s before the newest that had arrived. In a run that is on time, that is stricter than before. The result's own times were not used, since one that called delivered packets lost would move its own limit.

## Three tests on a starved machine

**Found by** a run of CI beside other work, at a load of 100 to 170. They pass on an idle machine, and none of their limits, loads or assertions has changed.

| test | failure | cause |
|---|---|---|
| `test_other_hosts_stand_in_for_a_full_disk` | It waited 60 s for traffic | It fails the same way beside twelve busy processes on two cores. The engine was then about 4 s behind, so the run's 4 s were over, and its probes had ended, before a packet was delivered. The run was rightly `late` |
| `test_a_second_host_is_lost_while_the_others_agree_on_the_first` | The same | Not shown. Beside those processes it passed, 4.8 s behind. Its run lasts 600 s, so it had probably been stopped at 5 s behind |
| `test_a_thin_link_of_a_relieved_host_stops_no_run` | The run stopped as behind, at 7.1 s | Until the relief, the thin link holds the run to 0.45 of the clock's pace. With idle cores it falls 1.1 to 1.5 s behind. The stop means that it had done only 2.1 s by then. The test is marked `alone` |

`Trial.wait_for_traffic` now fails as soon as the run has ended, and shows the run's output.
