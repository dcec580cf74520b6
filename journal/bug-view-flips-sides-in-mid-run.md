# During a partition, live answers were wrong for a moment

**Found by** an independent check run by a model (its `history` part).

**How it showed.** With h0 cut off, a short pause of h2 made the view show the wrong side down for a second. When h0 was then killed, the counters fell.
A client [at one end of a broken link](bug-client-on-a-host-blames-wrong-end.md) had the other end down for 2.75 s.

**Cause.** The client passed on only the words of hosts that had just answered it, within 0.6 s. A host without one counted as dead, with its totals from before the cut. And the client watched the first host, whatever that could see.

**Fix.**

| what was wrong | now |
|---|---|
| The counts | What a host does once it is cut off and down is not counted, and the client moves to a host that is up. It also hands each answer's counts on with its next question, so none falls when it changes hosts or a side dies |
| The sides, while watching | A host that has lost another keeps its say until it has been silent for 2.3 s, as it would among the hosts. A refused connection ends that at once |
| The sides, in a new command | If the silent hosts could be the side that is up, and their loss is over 1 s old, it gives them 2.5 s more |
| A broken link | When neither the client nor its host reaches some host, the client moves to the host that reaches most |

**Wrong at first.** Moving to the host that reaches most began with a survey of all. That waited for the silent host, and for 2.5 s more if the client was so busy that no other answered in time. Now only the others are asked, and the watched host is kept if none does better.

**Not built.** Hosts vouching for each other in their reports. It needed guards against a report from before a death, and the host that reaches both ends already has the right answer.

**Test.** In `test_live_answers.py`, `test_no_count_falls_when_a_host_that_is_down_dies` and `test_the_view_keeps_its_side_and_its_counts_while_the_majority_is_silent`. In `test_out_of_sight.py`,
`test_status_waits_for_a_side_that_is_slow_to_answer` and `test_a_client_at_one_end_of_a_broken_link_never_has_the_other_end_down`.

**Two tests that failed on a busy machine.** Neither failed in 20 loaded runs, so their causes were found by putting a delay in by hand.

- `test_status_keeps_its_side_after_the_next_run_is_refused`: a majority that took 0.4 s to answer counted as dead, which is this bug. The test also asked while the hosts might still be reserved for the refused run, and now waits until they are free.
- `test_a_host_that_is_paused_as_it_saves_is_the_one_that_is_down`: if the pause comes once the other host has closed its part, that cannot record the loss. A result that is made before the paused host wakes then has it `down` with an empty `lost_by`,
  since its records have no end. That is right, and some host must close first. The test expected no host down. It now holds the client until both parts are closed, and asserts the same.

**Cost.** Two fields in protocol 7. A command that reaches only a side that may be down takes 2.5 s longer. `status` leaves out what a host that is down does after the cut, though the result has its real packets.
