# Do the features of 0.5.0 hold between real machines?

**The questions.** Local hosts share one processor model, one clock and a loopback. So only separate machines can say:

1. Does a scenario with every new feature give one digest on unlike processors, and replay after a machine is cut off under load? A controller's views and answers then cross a real network.
2. Is a host's sky back in 1 s after a cut, and are the others on time in 0.5 s? [Earlier victims](faults-on-separate-machines.md) had no satellites.
3. What do eight machines carry, beside 0.4.0 on the same machines in the same minutes?
