# Users' loss under 0.1% seemed twofold off

**Found by** a model, while comparing users with Linux's flows.

**How it showed.** Where few packets are lost, real Reno flows lost up to five times as many as users.

**Cause.** It goes with the real runs' lateness, so it seems to be no fault of the users. A stalled host releases acknowledgements together, and the burst that they set off would overflow the queue.
Five cases, of 1 to 8 Reno flows whose users lose 0.02 to 0.08%, were run with real flows 36 times in all, on a busy machine:

| real packets that were late | runs | real flows' loss over the users': median | range |
|---|---|---|---|
| Under 2% | 8 | 0.99 | 0.59 to 1.14 |
| 2 to 3.5% | 11 | 1.15 | 0.87 to 3.4 |
| More | 17 | 1.54 | 1.15 to 5.1 |

The 0.59 is a run that lost under ten packets. The next lowest was 0.93.

**Fix.** None was needed. The manual now says that real flows lose more in a `late` run. No run was `valid`, and real CUBIC was not allowed on the machine.

**Test.** None. `bench/validation/users.py` prints each case's loss beside its lateness.
