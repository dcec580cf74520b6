# With a short lead, a broken link made packets hundreds of milliseconds late

**Found by** a model, in a check of runs at their limits.

**How it showed.** With a lead of 50 ms, a firewalled link made real packets 300 to 440 ms late, for 10 to 20 with no lead.

**Cause.** Frames took no detours under any lead, on the ground that the lead covers the half second in which a link moves to a relay.

**Fix.** That holds only from a lead of 1 s. Under a shorter one, frames take detours.

**Test.** `test_a_short_lead_goes_round_a_broken_link`.

**Cost.** Under such a lead on three machines or more, frames are kept until their receipts come, as with no lead.
