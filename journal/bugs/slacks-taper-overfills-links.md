# Slack's taper overfilled nearly full links

**Found by** a model, in [an independent check](../logs/check-of-the-background.md).

**How it shows.** With slots of 2 s, 20 ms of slack and a link at 98%, loss went from 0.01% to 1.99%, under `valid`. With full links and slots of 15 s, the mean delay went from 91.3 to 93.3 ms.

**Cause.** Parking shrank before a slot's end, which squeezed traffic by 2.4% at each change of host.

**Fix.** [Parking is constant](../slack.md#taking-the-taper-out), so no rate changes. A warning about short slots, which came first, is gone with the taper.

**Test.** `test_a_nearly_full_link_loses_and_delays_no_more` in `tests/system/test_slack.py`.
