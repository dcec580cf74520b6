# A live rise in rate could not save a packet whose turn was skipped, or that was half sent

**Who found it.** A model, while it checked [the fix for waits of over a minute](live-lift-after-a-minutes-queue.md).

**How it showed.** A fade to 1 kbit/s ended after 58.5 s. With the end planned, six packets of six were delivered, and with it live, five. It showed in 2 of 12 random worlds whose outages held and whose fade lasted about a minute, and in none with a shorter fade.

**Cause.** On such a link a packet must also be sent within its 60 s. If the known rates cannot do that, the link skips it. The planned run knows of the rise, and starts on it.

Three more had the same root, which is that the limit of 60 s was applied to more than the wait for a turn.

| queue | what happened |
|---|---|
| An endpoint's, on any link | A change timed a half-sent packet again as if its turn came then. Past its minute it was `queue_full`, where the planned rise delivered it |
| A synthetic terminal's | The same, once a change of rate had been counted off its first packet |
| A cell's | Each slot's start dropped what was over 60 s old, half sent or not. A live change starts a slot, and a planned rate does not. Between slots nothing was dropped before its turn, so one packet waited 61.4 s |

**Fix.** From scenario format 11 there is one rule: a packet whose turn comes within 60 s is sent. If a held outage would keep it once its minute is over, it has the link until that outage begins, and is given up then. Neither needs foresight of a rate. A cell's tail-drop queue drops a packet at exactly 60 s, and a managed one at its turn, as outside cells.

| option | |
|---|---|
| Start on every packet, and give up at 60 s | Under overload each turn comes just before that, so the link would deliver nothing. Not built |
| Count the deadline from the packet's turn | Passed the open test. But the sky is followed only for 60 s from a packet's joining, so by reading, an endless outage would have let it through. It also still skipped a packet by rates to come |
| Let a packet that has begun ignore the outages after its minute | Built first. Later packets still saw those outages, and so misjudged its room. Of 140 random fades of about a minute, 5 differed between live and planned |
| **Let only an outage end a packet that has begun, and follow the sky for two minutes** | Built. None of the 140 differs |

**Test.** `tests/system/test_long_waits.py`, from `test_a_packet_whose_turn_has_come_is_sent` on.
