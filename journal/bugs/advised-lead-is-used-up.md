# The lead that `check` advised was used up

**Found by** a model, in a check of the sample, the lead and slack.

**How it showed.** Following the advice turned a `usable` run into one that was 93% late.

**Cause.** `check` advised a lead just where the load barely fitted, and took it to raise the limit. On one machine it lowers that.

**Fix.** It advises one only between machines, with room for twice the load. With a lead on one host, the workers may be 60% busy, and not 80%.

**Test.** `test_check_advises_a_lead_only_between_machines_that_have_room_for_it`.
