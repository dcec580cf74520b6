# Blame named the machine for skein's own work

**Found by** an independent check run by a model (its `study` part).

**How it showed.** Halyard at scale 0.02 on four cores, and a first held outage of 400,000 terminals, were `late` on an idle machine, and were told to stop other work. So was any run with a short burst of traffic.

**Cause.** Blame went by the mean load of whole seconds. If that was under 85%, it took the threads to have been stalled, and nothing measured whether they had been.

**Fix.** Each forwarding thread notes its absences of over 0.5 ms, from a reading of its processor time each millisecond (`AbsenceMeter`). An absence puts a host no further behind than it is long.
So a spell of lag that is over twice any thread's absences is the host's own (`LagSpell`), and the cause is `load`. Time on a run queue counts as the host's own for as long as its other threads ran.
Stored results have no such measure, and keep the cause that they had.

A guest's kernel may count what its hypervisor takes as the thread's own time. So a gap with no work in hand is always an absence, and `load` needs more self-made waiting than there was stolen time.

**Failed try.** A first version compared absences with the whole wait, and was tried only on Halyard. That run is seldom late, so the rule never came into play, and it was left out as unproven.
A burst of 20 ms shows the bug every time. The old test of Halyard could also fail on a real stall, so the burst replaces it.

**Cost.** One system call a millisecond on each forwarding thread, and a few more where they share cores. Hosts' facts have a new field, so the protocol is 7. [No loss of speed shows](cost-of-fixes.md#measuring-absences-b287ced-against-d84b045).

**On the first cases.** On an idle guest the held outage was `late` in one run of twelve, and its cause was `load`. Halyard on four cores was `valid` in all eight, so that case is not shown either way.

**Test.** `test_a_burst_of_skeins_own_work_is_not_put_down_to_other_work` and `test_a_pause_is_not_put_down_to_skeins_own_work` in `tests/system/test_blame.py`, and `lag_spell_test.cc`.
