# What a failure costs a sweep

Three faults each lost runs: a client cut off for 7 to 10 s lost 2 of 4, a restarted host 1 of 6, and one full disk among four hosts 9 of 12. The last is the worst, since a host that refuses at once asks for the next run at once.

Telling the faults apart by their exceptions was the old design, and each new fault needed a new case. A sweep cannot in general know whether the run or the hosts are to blame, so `RunQueue` does not ask:

- Any failure sends the run to the back of the queue, for three tries. At the front, two bad runs would keep one host from all the rest.
- A try does not count if its hosts had also failed their last, and others may do better. Without that, a full disk uses up a run's tries while the good hosts are busy.
- Failing hosts rest, from 0.5 to 32 s, but only if others may do better. Otherwise a mistake that fails everywhere would take hours to report.
- A new try first looks for the old one, so a run that went on out of reach is not repeated.

The three cases now lose no run.
