# Slack's taper overfills nearly full links

**Found by** a model, in [an independent check](../check-of-the-background.md).

**How it shows.** With slots of 2 s, 20 ms of slack and a link at 98%, loss went from 0.01% to 1.99%, under `valid`. With full links and slots of 15 s, the mean delay went from 91.3 to 93.3 ms.

**Cause.** Parking shrinks before a slot's end, which squeezes traffic by 2.4% at each change of host.

**Fix.** None yet. Short slots get a warning. Refusing them would leave Halyard 4.5 ms of slack, and [parking with no taper](../slack.md) is wrong just after a slot's start instead.

**Test.** `tests/open_bugs/test_background_errors.py`.
