# A row with a rate of 0 counted as an answered ping

**Who found it.** A model, in an independent check of the fixes of 0.5.1.

**How it showed.** A log had ten rates and one ping a second, and no answer for 5 s. One row with a rate of 0 in each of those seconds let all 500 packets arrive, where none did without them.

**Cause.** Gaps were measured from the rows at which the rate went to 0 and came back, and not from the last answer.

**Fix.** From scenario format 10, gaps lie between answers. Within one, a ping that was due while the link was up makes a hole, from when the link came up until the next is due. One that was due while it was down makes none, so a queue that a rate of 0 has held is still sent.

**Test.** `RecordedTrace.ARowWithNoRateAnswersNoPing`.
