# What one of many hosts holds

**Problem.** Under 42,000 satellites and 10 million terminals, each of eight hosts took as much memory as one host alone: 8.2 GB over a slot's start.
`bench/large_sky.py` measures it.

| what | before, GB | now | how |
|---|---|---|---|
| Two route tables | 3.0 | 0.5 | Only the rows of the host's own satellites, and of gateways |
| Terminals' links | 1.6 | 0.4 | States are lent to the terminals that the host serves. That costs a packet about 10 ns, so it is done only where it saves much, or where all is in the cache |
| Flows' records | 1.3 | 0.5 | A flow's law is worked out when it wakes |
| Sites and weights | 0.56 | 0.24 | A position follows from its normal |
