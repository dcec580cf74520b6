# A real Reno flow lost to background users

**Found by** a model, in an independent check of 0.5.0.

**How it showed.** In a FIFO cell, three real Reno flows got 1.8 Mbit/s each beside seven users, and 2.6 beside seven real flows.

**Cause.** `ss` showed a real window that grew and halved as a user's does. But the real flows lost 1.3 to 2.4% of their packets, and the users 0.4 to 0.5%. Nearly every real loss was a later packet of a burst.
Linux sends what one acknowledgement releases back to back. A user drew a reaction time for each packet, so the queue drained between them.

**Fix.** One draw for the whole burst. Over four round trips that differ by under a millisecond, the real flows went from 1.4 to 2.0 Mbit/s to 2.5 to 2.8, where 2.7 is fair. With only that line undone they got 1.4 again. One later run gave 2.0, so [a scatter remained](share-turns-on-phase.md).

**Test.** `Users.WhatOneAcknowledgementReleasesLeavesBackToBack`.
