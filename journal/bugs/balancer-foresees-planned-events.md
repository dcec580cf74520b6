# Under `routing.balance`, a live event differed from a planned one

**Who found it.** A model, reading what the manual of 0.5.0 admitted.

**How it showed.** The manual made the balancer an exception to the rule that a change has the effect of the same event planned ahead.

**Cause.** The balancer plans for the sky in which its answer will hold. That sky had every planned event, so it routed round failures and fades before they happened.

**Fix.** It still foresees the satellites' motion, and the end of an event that has begun, but no event that has not. If one starts within the `lag`, the controller's thread builds that sky without it.

**Cost.** A planned event is balanced one `lag` after the next view, as a live one is. Such a view takes a slot or two longer to answer, without their routes.

**Test.** `test_a_live_event_has_the_answer_of_a_planned_one`, in `test_balance_by_load.py`.
