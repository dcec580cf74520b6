# Output can still be dropped past the notifier

**Found by** an independent check run by a model.

**How it showed.** Two programs wrote 2,000,000 bytes through a copy of their standard output, and exited. The result was `valid`, with no warning.
It had 65,536 bytes from Node.js (`new net.Socket({fd: 3})` under `3>&1`), and 393,216 from Python's asyncio (`connect_write_pipe` on `os.dup(1)`).
The kernel told each that the pipe had taken only a part, and each exited without writing the rest, as it would before `| cat`. Neither call accepts a file.

These lost nothing: Node.js with `2>&1`, `>/dev/stdout` and `>/dev/stderr`, with `writeFileSync` to `/dev/stdout` or to a copy, and from a worker thread; asyncio on `sys.stdout`; and Java. Go and tokio were not tried.

**Cause.** [The filter](../output-that-does-not-block.md) sees only a descriptor's number, and reports 1 and 2.

**Fix.** None yet. Redirecting to a file in `$SKEIN_OUT` avoids it.

| weighed, and not built | |
|---|---|
| Report every descriptor | Most programs make every socket non-blocking. Each would wait for init, and [could get `EINTR`](programs-can-tell-the-notifier.md) |
| Pipes of 1 MiB as well | A user's pipes share `fs.pipe-user-pages-soft`. At 49,152 pages, 192 such pipes used it up, and that user's later pipes had 8 KiB. At the usual 16,384 pages, 32 applications would do that to every program of the user |
| The relay looks at the flag, and warns | A program may put the flag back as it exits, so the look can come too late |

A plain file and a FUSE file were [both tried](../output-that-does-not-block.md#a-file-in-place-of-the-pipe), and each broke more than it cured.

**Test.** The first in `tests/open_bugs/test_output_notifier.py`.
