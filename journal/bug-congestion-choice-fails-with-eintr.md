# A choice of congestion control can fail with `EINTR`

**Found by** an independent check run by a model (its `edge-fixes` part).

**How it showed.** On a machine that does not allow cubic to all, `setsockopt(TCP_CONGESTION)` failed in 68 of 8,031 calls by a Python program with a timer of 1 ms. Linux alone never gives `EINTR` there.

**Cause.** [The call waits for the sandbox's init](bug-congestion-choice-overridden.md). Until init has received it, the kernel lets a signal end that wait, and restarts the call only if the handler has `SA_RESTART`.

**Fix.** [skein no longer hears of the call](congestion-control.md).

**Failed tries.** `SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV` was set all along, and covers only the time after init has received the call.
`SECCOMP_USER_NOTIF_FD_SYNC_WAKE_UP`, which runs init at once on the caller's core, was built and measured. In two runs 38 of 57,759 and 155 of 61,201 calls failed, against 131 of 43,326 and 151 of 53,800 without it. No speed closes the gap, since a signal that is already pending ends the wait.

These were weighed, and not built. A stop under ptrace is not interrupted, but applications could then not be debugged. A preloaded library that tries again misses static programs, and stops those built with AddressSanitizer. A BPF hook needs root.
Hearing of `socket` or `connect` instead moves the `EINTR` to every program. Hearing of nothing cannot work: a route's algorithm erases the choice, and without one a socket that chose the machine's default looks like one that chose nothing.

**Test.** `test_neither_routes_nor_signals_nor_threads_change_the_algorithm` in `tests/system/test_congestion_choice.py`.
