# An event changed a plan that it did not concern, or missed one that it did

An event starts an extra slot for every terminal. Draws that went by a slot's number or a list's order then changed for terminals far from it, while plans that were fixed earlier took no notice of it.

The rule is that an event alters only the choices and plans that it concerns. A plan that it overtakes is [cancelled](../../docs/applications.md#get-notices), and `done` means that the link is usable.

## `done` came while the link was out

**Found by** an independent check run by a model (its `apps` part).

**How it showed.** A second handover, or a `down`, came during a handover's outage. The first still sent `done` at its old time, and what the application then sent was lost.

**Cause.** The time of `done` was fixed with the plan. Gaps in a trace and handovers' outages also knew nothing of each other.

**Fix.** A change of link cancels the plans whose `done` it would make untrue, even one that is due at that very moment. A plan's outage runs on through the gaps and the outage that it meets. `handovers.csv` keeps each one's own length.

**Test.** `NoticeTruth.AHandoverThatIsOvertakenInItsOutageIsCancelled`, `NoticeTruth.DoneWaitsForBothAGapAndAHandoversOutage` and `NoticeTruth.ALinkThatReturnsInAGapIsDoneAfterIt`.

## An event on another continent multiplied false alarms

**Found by** an independent check run by a model (its `study` and `apps` parts).

**How it showed.** An endpoint in Stuttgart had 8 false alarms, and 56 once events took one in Sydney down.

**Cause.** A false alarm was drawn as each slot started, and every `down` or `handover_to` starts extra slots for all. Each draw also discarded an alarm that was drawn for later.

**Fix.** They are drawn only as a stretch starts, which no event moves. A run without such events has the draws that it had.

**Test.** `NoticeTruth.EventsElsewhereChangeNoFalseAlarm`.

## A far `down` changes which packets an antenna sends

**Found by** an independent check run by a model (its `core` part).

**How it showed.** An idle endpoint on the other side of the Earth went down for 100 ms, and a busy gateway's packets had other fates for the rest of the run.

**Cause.** Whether a packet still crosses as its antenna turns was drawn from the slot's number, which counts every event's extra slots.

**Fix.** It is drawn from the stretch's number, which no event alters. A run with no extra slot has the same answer as before.

**Test.** `tests/system/test_far_events.py`.

## A handover's notice ignored a change that removed the gap after it

**Found by** an independent check run by a model (its `edge-fixes` part).

**How it showed.** A handover's outage, from 2 s to 4.5 s, ran into a trace's gap that lasted until 8 s. A live change at 2.6 s removed the gap. Pings passed from 4.5 s, but `done` came at 8 s.

**Cause.** [A plan was revised](#a-gaps-notice-ignores-an-event-that-ends-the-gap) only if its gap had begun.

**Fix.** The forecaster remembers when its last plan has the link usable, and revises the plan whenever a change moves that time.

**Test.** `test_a_live_change_in_an_outage_ends_a_plan_that_ran_on_through_a_later_gap`.

## A gap's notice ignores an event that ends the gap

**Found by** an independent check run by a model (its part on the fixes to the model, notices and files).

**How it showed.** A trace had a gap from 1 s to 4 s, and an event gave the link a rate from 1.5 s. Pings passed from 1.5 s, but with `notice_gaps` the `done` came at 4 s. 0.3.0 does the same.

**Cause.** `TraceGaps` takes the events of the epoch in which the gap starts, and `end_of` then follows only the trace.

**Fix.** `end_of` follows the events too, so the plan has the true outage and the event's rate. A live change cannot be known to the plan. If one moves the gap's end, the plan is cancelled, and a new one has the `done`.
The gap's row in `handovers.csv` is written as it starts, and keeps the outage that was then planned.

**Test.** `tests/system/test_gap_notices.py`.

## One `handover_to` inside another ended the outer one for good

**Found by** an independent check run by a model (its `core` part).

**How it showed.** An endpoint was held on one satellite from 1 s to 3.5 s, and on another from 2 s to 2.5 s. At 3 s the policy had it. A short `down` of the
endpoint did the same.

**Cause.** A slot carried only the events that held an endpoint at that moment, and took one up only in its first epoch.

**Fix.** It carries each event until that ends or its satellite sets. Of those whose satellite and link are up, the last to start holds.

**Test.** `test_a_handover_holds_again_after_what_interrupted_it` in `tests/system/test_events_side_by_side.py`.

## A warning that was sent late counted as on time

**Found by** an independent check of 0.3.0, run by a model (its part on answers).

**How it showed.** A live change within the notices' lead was announced long after it was known, and the run stayed `valid`.

**Cause.** The warning was dated from the rebuilding of the epochs, and not from the change.

**Fix.** A change's warning is due once the change is known.

**Test.** `Notices.AChangesWarningIsDueOnceThatIsKnownHoweverLateItIsSent`.

## Each live change logged withheld warnings again

**Found by** an independent check run by a model (its `study` and `apps` parts).

**How it showed.** `notices.csv` showed 78% of warnings missed, for a true 37%.

**Cause.** After a change the publisher makes its plans afresh, and knew an old plan only if its warning had been sent.

**Fix.** It knows every plan whose warning was logged. A withheld one is matched by its time and satellites, since nobody read its rates. If a change overtakes it, it is cancelled in the log alone, so each plan has one outcome there.

**Test.** `NoticeTruth.ALiveChangeLogsNoWithheldWarningAgain` and `NoticeTruth.AWithheldWarningThatIsOvertakenIsCancelledOnlyInTheLog`.

## A member that came back moved its whole cell to another satellite

**Found by** an independent check of 0.3.0, run by a model (its part on cells).

**How it showed.** Under the policy `sticky`, the other members had a handover that nothing called for.

**Cause.** The returning member had no satellite to keep, chose afresh, and the cell followed it.

**Fix.** A member that is down chooses like the rest, and only then loses its satellite.

**Test.** `Choice.AMemberThatIsDownForAWhileMovesNoOther`.

## With `spread`, an unused satellite's `down` changed a terminal's choice

**Found by** an independent check run by a model (its `leads` part).

**How it showed.** Taking down a satellite that an endpoint never used gave it other satellites in later slots, so a study found a difference where the failure
had touched nothing.

**Cause.** The policy drew a position in the list of candidates, and that list leaves out satellites that are down.

**Fix.** Each terminal has a draw for each satellite, and takes the best that it can use.

**Test.** `test_satellites_that_nobody_uses_change_no_random_choice` in `tests/system/test_events_side_by_side.py`.

**Cost.** `spread` makes other choices for the same seed. It looks at every candidate, where it used to stop at the first that would do.

## An endpoint went back to a satellite that it had been steered away from

**Found by** an independent check run by a model (its part on the fixes to the model, notices and files).

**How it showed.** An application asked for one satellite and then another. When the second set, the endpoint went back to the first, and not to its policy.

**Cause.** The fix for [an inner handover](#one-handover_to-inside-another-ended-the-outer-one-for-good) let every earlier event hold again.

**Fix.** An event replaces any earlier one that was to end no later.

**Test.** `test_a_handover_with_no_end_replaces_an_earlier_one` in `tests/system/test_events_side_by_side.py`, and `tests/system/test_steering.py`.

## A gap that outlasted the run was told short

**Found by** an independent check run by a model (its `apps` part).

**How it showed.** A gap of 15 s was announced as 2 s. `done` came as the grace began, and `/link` said `up`.

**Cause.** Gaps were cut at the run's duration, though the trace and the applications go on.

**Fix.** A gap has its true length, and one that starts in the grace is announced too. One with no end is given as lasting until the grace is over, and never gets `done`.

**Test.** `NoticeTruth.AGapThatOutlastsTheRunIsToldWhole` and `NoticeTruth.AGapInTheGraceIsToldToo`. `Notices.MayBeOfATracesGapsInPlaceOfHandovers` expected `done` for a gap with no end, which was this bug. It now expects none.

## An unannounced event warned a cell's other members

**Found by** an independent check run by a model (its `apps` and `study` parts).

**How it showed.** An event with `announced = false` moved one member, and so the whole cell. The others got `planned` a second ahead.

**Cause.** Only events that named the endpoint or its satellite counted as the cause.

**Fix.** So does one that moves another member, or cuts or restores that member's link to the cell's satellite. Within a stretch, where only events move terminals, so does any on a member or a satellite, unless an announced event explains the move.

**Test.** `NoticeTruth.AnUnannouncedEventWarnsNoMemberOfACell`.
