# Do takeovers and relief work between real machines?

**The questions.** On one machine, hosts share a kernel, a clock and a loopback, and a dead host's cores go to the survivors. So only separate machines can say:

1. After a kill or a cut of one machine of eight, is its sky back within 1 s of the report, and are real packets on time within 0.5 s?
2. Is a machine that is slowed during a run relieved, with no change to the answer?
3. Do cheaper crossings raise what eight machines carry, though [lookahead limits them](what-limits-eight-machines.md)?
