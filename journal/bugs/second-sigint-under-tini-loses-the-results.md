# Under tini, dumb-init or `timeout` a program got SIGINT twice

**Found by.** A model, in a check of applications in images.

**How it showed.** A program that saves at the first SIGINT and quits at a second kept 21 files of 30 under dumb-init, and 30 without it. Every run had exit 0.

**Cause.** The sandbox signals every process, since a shell passes nothing on. A wrapper does pass its signal on, and `timeout` does so twice.

**Fix.** Two signals that wait are one. So a process below another is held still while those above it take theirs, and is let go once they sleep again. Wrappers within wrappers are let go from the top down. The hold is `PTRACE_INTERRUPT`, which a parent cannot see. The same goes for a pipe's reader, whose SIGINT comes later. The case now keeps 30 of 30.

These were weighed and not built:

| option | why not |
|---|---|
| Signal the first process, and the rest after half the grace | A program under `sh -c` would lose half of its grace, and one that is still saving would get a second signal |
| Tell wrappers by their handlers or process groups | dash catches SIGINT and passes none on. tini waits in `sigtimedwait`, so `/proc` shows neither a handler nor a mask. `timeout` shares its child's group |
| Hold with SIGSTOP | `su` stops with its child, and `timeout` sends SIGCONT |
| Drop the second `kill` in the seccomp notifier | Every `kill -INT` of the run could then fail with `EINTR`, as when a shell's first child ends while it signals the second |

**What is left.** A parent that sleeps before it passes the signal on still sends a second, as it would after Ctrl-C in a terminal. A process that cannot be traced is not held.

**Cost.** A child's SIGINT comes about 1 ms later. Below a parent that never sleeps, it comes an eighth of the grace later, or 1 s at most. The grace is counted from then.

**Test.** `tests/system/test_one_interrupt.py`.
