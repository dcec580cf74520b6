# Do sixteen machines carry more than eight?

**The question.** [Eight guests](what-limits-eight-machines.md) are held back by their lookahead over the slowest trip. If that is all, sixteen gain little, though each has half the work and sends each peer fewer bytes.
And 0.4.2 once carried less on eight than 0.4.1 did; [its last changes](a-slow-machine.md) were meant to mend that, and were never timed. One machine can answer neither, since its hosts talk over loopback.
