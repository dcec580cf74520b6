# Output can still be dropped past the notifier

**Found by** an independent check run by a model.

**How it showed.** Two programs wrote 2,000,000 bytes through a copy of their standard output, and exited. The result was `valid`, with no warning.
It had 65,536 bytes from Node.js (`new net.Socket({fd: 3})` under `3>&1`), and 393,216 from Python's asyncio (`connect_write_pipe` on `os.dup(1)`).
The kernel told each that the pipe had taken only a part, and each exited without writing the rest, as it would before `| cat`. Neither call accepts a file.

These lost nothing: Node.js with `2>&1`, `>/dev/stdout` and `>/dev/stderr`, with `writeFileSync` to `/dev/stdout` or to a copy, and from a worker thread; asyncio on `sys.stdout`; and Java. Go and tokio were not tried.

**Cause.** [The filter](../output-that-does-not-block.md) sees only a descriptor's number, and reports 1 and 2.

**Fix.** There is none for `FIONBIO`, which Python and Node.js use. Redirecting to a file in `$SKEIN_OUT` avoids it.

It is fixed for programs that add the flag to the old ones with `fcntl`. skein's pipes bear `O_NOATIME`, which such a call shows to the filter under any descriptor's number. Opening `/dev/stdout` gives a pipe without that mark, and a call that gives `O_NONBLOCK` alone shows none.
At first the mark was missed after GNU make, which adds `O_APPEND`. The mark then [kept a socket blocking](socket-with-outputs-flags-blocks.md).

For `FIONBIO` the window is now short. The relay holds the application's own end of the pipe until the run ends, and clears the flag before each read and every 0.1 s. So only a write that follows the request at once can be cut.
If the relay finds the pipe full and non-blocking, and nothing more is ever written, the run is `degraded`. A program that heeds a refusal writes again, so it is not blamed.

| Node.js writes 2 MB to descriptor 3 and exits, 20 times each | whole | cut, and `degraded` | cut in silence |
|---|---|---|---|
| 0.3 s after it opens the stream | 20 | 0 | 0 |
| At once | 11 | 8 | 1 |

The likely cause of the silent one is that Node.js puts the flag back as it exits, before the relay has looked. Later output hides a cut too. The relay does not see the flag of a pipe that was opened by name, or of a guest of `skein exec`.
It lets go of the oldest of these ends if it nears its limit on open files, which was worked out without them.

An independent check by a model then found a false alarm: one write of 63,000 bytes is whole, and the run is `degraded`. The relay cannot tell it from the same write followed by a refused one, so that stays. The silent loss was worse.

Reporting every descriptor was built, and taken out again. It kept all of 5 MB that was written through a copy. But the filter cannot tell a pipe from a socket, so each `settimeout` of Python's then waited for init:

| a Python loop of `settimeout`, `sendto` and `recv`, one run of 5 s each | descriptors 1 and 2 | every descriptor |
|---|---|---|
| The median `settimeout`, timed alone | 0.45 µs | 18 µs |
| Turns of the loop | 823,115 | 180,040 |
| [`InterruptedError`](programs-can-tell-the-notifier.md), under a timer of 10 Hz | 0 | 6, of 50 signals |

The time could be paid, but not the errors. Linux never gives one there, so correct programs would die of a timer, or of the SIGINT at a run's end before they had printed their figures. The programs that it rescues lose the same output before `| cat`.

| weighed, and not built | |
|---|---|
| `SECCOMP_RET_TRACE` on every descriptor, since no signal ends that wait | Init would trace every process, so no application could use `strace`, `gdb` or LeakSanitizer |
| A preloaded library that ignores the request | It misses static programs. AddressSanitizer refuses to start behind it, and a 32-bit program prints an error |
| Report large writes, from which programs expect `EINTR` | The filter cannot see the size of a `writev`, small writes fill a pipe too, and each large send would wait for init |
| The relay holds the pipe's lock in a `splice`, and clears the flag before it lets a writer in | Nothing tells it that a writer waits, so every write would wait for a timer |
| Report `dup`, and give a socket with a huge buffer as the copy | It moves `EINTR` to every shell's redirection, `/dev/fd/3` cannot be opened, and the two streams lose their order |
| Pipes of 1 MiB as well | A user's pipes share `fs.pipe-user-pages-soft`. At 49,152 pages, 192 such pipes used it up, and that user's later pipes had 8 KiB. At the usual 16,384 pages, 32 applications would do that to every program of the user |
| A socket with a huge buffer, and `/dev/stdout` as a link that FUSE resolves for each process | `/proc/self/fd/1` still cannot be opened, and containers lack `/dev/fuse` |
| The filter ignores a request that puts the flag back | The next program could then have a write refused |

A plain file and a FUSE file were [both tried](../output-that-does-not-block.md#a-file-in-place-of-the-pipe), and each broke more than it cured.

**Test.** For what is fixed, `test_fcntl_on_any_copy_loses_nothing_and_is_never_interrupted`, and `test_a_copy_that_was_made_non_blocking_soon_takes_any_write` and the three after it, in `tests/system/test_standard_streams.py`.

## An independent check

A model that had not written this page asked whether output could simply be a regular file, and tried each thing that an ordinary user can give as descriptor 1. One program wrote 5,000,000 bytes in one call to a non-blocking copy. A script printed three lines, the second through `> /dev/stdout`, and again through `> /proc/self/fd/1`.

| descriptor 1 | bytes kept | the script, either way |
|---|---|---|
| A pipe of 1 MiB | 1,048,576 | Whole |
| A socket | 219,264 | The second line fails with `ENXIO` |
| A raw terminal | 11,776 | Whole |
| A regular file, opened to append | All | The first line is erased, with no error |
| A file in memory, sealed against shrinking | All | The second line fails with `EPERM` |

None passes both. The file's loss is the worse one: it needs only a common line of shell, where the pipe's needs a program that ignores a short write. A private `/dev/stdout` in the sandbox would leave `/proc/self/fd/1`, and would not follow a script's own redirections.
Nor can the false alarm go, since a refused write leaves no trace in a pipe.

The argument holds. This is now a limit of the design, and its two tests that were expected to fail are removed.
