# A second live event made a notice late

**Found by.** A model, that gave random live events to a cluster and checked the result.

**How it showed.** One live event took an endpoint down until 5 s. Another changed its delay at 3.5 s, so the plan for the link's return was sent again. With a lead of 3 s the new plan was due at 2 s, before its cause, and the run was `late`.

**Cause.** A plan that was made again was dated by the changes that start or end in its own epoch. The second change altered the plan, but neither started nor ended there.

**Fix.** A new plan is due no sooner than the first epoch that the last change displaced. A plan that the change leaves alone keeps its time.

**Test.** `Notices.APlanThatASecondChangeAltersIsDueOnceThatIsKnown`, in `api_notices_test.cc`.
