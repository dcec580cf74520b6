# Where outages hold, a live rise in rate cannot save a packet whose turn was skipped

**Who found it.** A model, while it checked [the fix for waits of over a minute](live-lift-after-a-minutes-queue.md).

**How it showed.** A fade to 1 kbit/s ended after 58.5 s. With the end planned, six packets of six were delivered, and with it live, five. It showed in 2 of 12 random worlds whose outages held and whose fade lasted about a minute, and in none with a shorter fade.

**Cause.** On such a link a packet must also be sent within its 60 s. If the known rates cannot do that, the link skips it. The planned run knows of the rise, and starts on it.

**Fix.** None yet. Packets now wait until their turn, which narrowed the bug to one packet's time of sending. To start on every packet and give up at 60 s would need no foresight, but under overload each turn comes just before that, so the link would deliver nothing. That was not built.

**Test.** `tests/open_bugs/test_live_lift.py`, which is expected to fail.
