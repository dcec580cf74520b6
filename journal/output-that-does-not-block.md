# Keeping the output of a program that does not wait

**Problem.** An independent check run by a model had Node.js print 20,000 rows and call `process.exit()`. The result had 65,536 bytes of them, and was `valid`. `skein exec` did the same.
Node makes a pipe non-blocking, queues what does not fit, and drops that queue as it exits. It writes to a file at once. Standard output became a pipe because [opening `/dev/stderr` emptied the file](bugs/unlike-a-plain-process.md#a-write-to-devstderr-erased-what-had-been-printed).

Only the last option is in skein. Two others were [tried later](#a-file-in-place-of-the-pipe).

| considered | |
|---|---|
| A file again | `> /dev/stderr` empties it, and then writes over what others append |
| A larger pipe | A user may have 1 MiB, which only moves the limit |
| A socket with a large buffer | `/dev/stdout` cannot be opened |
| A file in memory, sealed against shrinking | `> /dev/stdout` fails |
| A terminal | Programs print colours and progress bars |
| The relay clears `O_NONBLOCK` | It comes too late for the first write, which may be the only one |
| A FUSE file that only grows | Right for every program, but each write waits for skein's thread, which changes a program's timing. Containers often lack `/dev/fuse` |
| A seccomp filter that ignores `FIONBIO` on descriptors 1 and 2 | It cannot tell skein's pipe from a socket that a daemon has there |
| **Seccomp reports the request, and init ignores it for skein's own pipes** | The pipe then behaves as a file does: the request succeeds, and writes are whole |

The filter passes only `FIONBIO`, and `F_SETFL` with `O_NONBLOCK`, on descriptors 1 and 2. Init tells the pipe by its inode, and borrows nothing, so it needs no right to trace. The relay is unchanged, and so is what it does on a full disk.

**Cost.** Such a request waits for init, and a signal whose handler lacks `SA_RESTART` can make it fail with `EINTR`, as [a choice of congestion control could](bugs/congestion-control-on-routes.md#a-choice-of-congestion-control-can-fail-with-eintr). libuv tries again, and programs ask once.
Applications [cannot install a seccomp notifier of their own](bugs/programs-can-tell-the-notifier.md). A program that sets the flag with `FIONBIO` [through a copy of the descriptor](bugs/output-dropped-past-the-notifier.md) gets the non-blocking pipe that it asked for, for up to 0.1 s.
Before Linux 5.7, or under a container manager that already listens through seccomp, the kernel refuses a notifier. At first output was then dropped, with a warning. Now the same filter answers by itself there, so output is whole, a program's own pipe or socket on descriptor 1 or 2 blocks too, and the result says so.

**Tests.** In `tests/system/test_standard_streams.py` and `test_exec_output.py`, a program writes 5 MB to each stream with one non-blocking call.
The first filter knew only the 64-bit numbers of these calls, so a 32-bit program still lost output. It now has those of 32-bit x86 and ARM, of which only x86 was run.

## A file in place of the pipe

The notifier has [two](bugs/output-dropped-past-the-notifier.md) [limits](bugs/programs-can-tell-the-notifier.md), and a file would need no notifier. So two kinds were built outside skein, in Python, and given to the same programs.
One was a plain file, followed by a process that had a core to itself. The other was a FUSE file that ignores truncation and offsets.

| program | pipe, no notifier | plain file | FUSE file |
|---|---|---|---|
| 5 MB through a non-blocking copy of descriptor 1 | 65,536 bytes | Whole | Whole |
| `echo $i > /dev/stdout`, 1,000 times | Whole | 3,881 of 3,893 bytes | Whole |
| `seq 20000 \| tee /dev/stdout` | Whole | Half | Whole |
| asyncio's `connect_write_pipe` | Whole | Fails | Fails |
| Node.js, `new net.Socket({fd: 3})` | Whole | Fails | Fails |
| The median write of 64 bytes | 9 µs | 7 µs | 53 µs |

A plain file loses output in silence, from ordinary shell scripts. No follower can prevent that: a second opening has an offset of its own, and writes over what the first appends.
A FUSE file loses none, but the only two real programs that showed the bug refuse it, and they work today unless they exit with a write unfinished. It would not remove the notifier either, since containers often lack `/dev/fuse`, and some machines keep it for root.

So the pipes stay. Linux has nothing that passes for a pipe, may be opened again by name, and takes a non-blocking write of any size: a socket fails the second, and an ordinary user's pipe holds 1 MiB at most.

## Two leads about `skein exec`

Both were bugs, and each has a test that failed on 0.4.0.

| lead | cause | fix |
|---|---|---|
| It exited with 1 on a non-blocking standard output | It took `EAGAIN` for a fault | It waits for room. On input, `EAGAIN` is no longer the end |
| Under `stty tostop` it stopped, and outlived `kill` | A write in the background stopped the client, which had blocked SIGTERM so as to pass it on. The command ran on | It ignores SIGTTOU, and so goes on printing and passing signals on |
