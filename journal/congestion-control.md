# One rule for congestion control

**Problem.** A network namespace starts with the machine's algorithm, and may change its default only to one in `net.ipv4.tcp_allowed_congestion_control` (`tcp_set_default_congestion_control` in Linux's `net/ipv4/tcp_cong.c`). Only root can change that list.
For any other algorithm skein named it on a copy of the routing table. A route's algorithm overrules a socket's own, so skein also heard of each `setsockopt` through seccomp, borrowed the socket and marked it.

That was repaired [again](bugs/congestion-control-on-routes.md#a-socket-that-chose-its-congestion-control-kept-an-old-default-route) and [again](bugs/congestion-control-on-routes.md#a-program-that-tuned-its-route-got-the-machines-congestion-control), and independent checks run by models still had four bugs open:

| bug | cause |
|---|---|
| [Loopback and a program's own tables ran the machine's algorithm](bugs/congestion-control-on-routes.md#tcp-outside-the-main-routing-table-runs-the-machines-congestion-control) | Only the main table had a copy |
| [A choice failed with `EINTR`](bugs/congestion-control-on-routes.md#a-choice-of-congestion-control-can-fail-with-eintr) | It waited for the sandbox's init |
| A choice was lost where processes may not be traced | Borrowing a socket needs that right |
| A choice was lost after `pthread_exit` in `main` | The socket was borrowed from the first thread |

The manual listed four more ways in which the route won. Each gave a wrong answer under `valid`.

| considered | |
|---|---|
| Mend the last two, and keep the rest | The first two have no fix, as their pages show |
| Routes without seccomp | Every choice before `connect` is overruled |
| Have init make every TCP socket | `socket` could fail with `EINTR` in any program |
| A BPF hook, or writing the sysctl | Both need root, and the second changes the machine |
| Refuse every run that cannot have CUBIC | The demo would not run on a kernel that was built with BBR as its default |
| **The namespace's default, or nothing** | The kernel then keeps the promise itself, on every route and for every way of choosing |

**Choice.** An algorithm that the scenario names becomes the namespace's default, or the run is refused with the `sysctl` line that allows it. An endpoint that names none has CUBIC if that is allowed, and otherwise the machine's own.
The result lists each host's algorithms, and if TCP crossed the network under such a stand-in, a warning says why. About 480 lines, two threads and a descriptor for each endpoint went.

A kernel allows Reno, BBR, and each algorithm that has been its default since it booted. So one that was built with CUBIC as its default allows all three, even after `sysctl` has made BBR the default.

**Wrong guess.** That BBR would need the sysctl on a stock kernel. On Debian's Linux 6.1 in QEMU an ordinary user ran it after `modprobe` alone: `tcp_bbr.c` marks it as open to all.

**Cost.** Other algorithms, such as Vegas, need root for a `sysctl` as well as for `modprobe`. On a kernel that was built with BBR as its default, a scenario that names no algorithm now runs BBR, and one that names CUBIC is refused.

`skein check` first passed a scenario that no run could start. It now gives the same refusal for an algorithm that is loaded and not allowed. One that is not loaded passes, since a run by root may load it.
A sweep is not refused as a whole, because it may only be making its table again. Each such run fails at once, with the remedy.
The transports study leaves out what the machine does not allow, and says so. A program's own `iperf3 -C cubic` held at both ends, as root and as an ordinary user, on a machine that allows only Reno and BBR.

## Where Reno is not allowed

Writing that sysctl replaces the whole list, so a user who added BBR alone lost Reno. Hosts choose Reno for their own connections, and took the refusal for a fault: no run started, even offline.
They now keep the machine's algorithm. Every remedy that skein prints has the whole list, and `doctor` names what is missing from it.

**Tests.** `tests/system/test_congestion_choice.py`, and `test_stock_kernel.py` for an ordinary user on Debian's kernel.

Five tests there followed the copied table through changes of route, and one ran the notifier as on Linux 5.18. They went with that code. One test now checks both kinds of socket over loopback, changed routes and other tables, under signals, and after the main thread has ended.
Tests that named CUBIC on a machine that does not allow it now name what it allows, and one checks the refusal.
