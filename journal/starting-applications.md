# Starting applications on time

**Problem.** An independent check run by a model gave 1,000 applications one `start`. The last began 5.5 s late, under `valid`, and the result did not say when any had begun.
Each was forked only once its time had come, and then copied a mount namespace.

**Choice.** Each application's shell is started before the run, and waits at a gate: a socket on which it writes a line, reads one, and writes another.
