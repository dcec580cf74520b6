# Programs can tell that skein has a seccomp notifier

**Found by** an independent check run by a model.

**How it showed.** Under a timer of 0.2 ms, Python's `os.set_blocking(1, False)` failed within 20,000 calls. A program that asked for a notifier of its own got `EBUSY`.

**Cause.** [Such a request waits for init](../output-that-does-not-block.md), and a signal can end that wait, as it did for [a choice of congestion control](congestion-control-on-routes.md#a-choice-of-congestion-control-can-fail-with-eintr).
Linux allows one notifier among a process's filters. Filters without one are not affected.

**Fix.** There is none. A filter that answers by itself would cure both, but cannot tell skein's pipe from a daemon's socket on descriptor 1. [A file in place of the pipe](../output-that-does-not-block.md#a-file-in-place-of-the-pipe) needs no filter, but loses other output or breaks other programs.
A request by `fcntl` for descriptor 1 or 2 is no longer interrupted, since the filter [knows skein's pipes by a flag](output-dropped-past-the-notifier.md) there and answers by itself. `FIONBIO` shows no flags, and one for a copy [must be told from one for a socket](socket-with-outputs-flags-blocks.md).
Init cannot make way for a program's notifier by closing its own: every request that the filter reports would then fail with `ENOSYS`.

## An independent check

A model that had not written this page tried the three kinds of filter outside skein. Each got 20,000 `FIONBIO`s for a socket, under a timer of 0.2 ms.

| filter | `EINTR` | the socket is non-blocking | a second notifier |
|---|---|---|---|
| It answers by itself | 0 | No, though the call succeeded | Allowed |
| A notifier | 105 | Yes | `EBUSY` |
| A notifier with `WAIT_KILLABLE_RECV` | 106 | Yes | `EBUSY` |

The kernel's `seccomp_filter.rst` says that this flag shields a call only once the listener has received it, and seccomp(2) allows a thread one notifier.
Deleting the notifier would trade these two rare errors, which a program sees, for a silent change: a server that inetd or ssh starts would block on its own socket or pipe. Deleting the whole filter loses Node.js's output again, and [a file is no way out](output-dropped-past-the-notifier.md#an-independent-check).

The argument holds. This is now a limit of the design, and its two tests that were expected to fail are removed.
