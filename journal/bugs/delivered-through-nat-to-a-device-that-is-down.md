# Under `nat`, some packets for a device that was down were `delivered`

**Found by** a model, as what [the fix for devices](delivered-to-a-device-that-is-down.md) left.

**How it showed.** A server sent a device that was down four ICMP errors and two datagrams of 4,000 bytes. The errors and the later fragments were `delivered`.

**Cause.** The NAT was asked about a packet by its own ports, which those have none of. A kernel without `nf_conntrack_netlink` refuses the question, and that was taken for "no such connection".

**Fix.** An error is looked up by the packet that it quotes. A later fragment goes where its first did. `nat` now needs that module as it does six others, and a run without it is refused with its name.
We weighed reading `/proc/net/nf_conntrack` there. Kernels can be built without it too, and each packet would cost a pass over every connection.

**Cost.** A machine that loads no module on demand must load one more.

**What is left.** A fragment that comes before its first, or without it, is `delivered`. The endpoint's kernel does take and hold it, and nothing says yet whose it is.

**Tests.** `test_fragments_and_errors_through_nat_are_refused_by_their_own_device` and the next, in `tests/system/test_devices.py`.
