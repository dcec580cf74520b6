# An attached container's bursts vanished

**Found by** a model, in an independent check of 0.5.0.

**How it showed.** Of 10,001 datagrams in bursts of 2,000, 22 to 30% had no row. The run was `valid`, with 100% delivered.

**Cause.** A tap holds no sender back. It kept 1,000 frames and dropped the rest, the cable read one at a time and waited for its stream after each, and nobody read the tap's count of drops.

**Fix.** Each queue between a program and skein now holds a burst, or has its drops counted.

| queue | holds | its drops |
|---|---|---|
| A tap, at either end | 32,767 frames | The interface's count |
| The queueing discipline of a tap that skein makes | There is none | |
| The packet socket of `--interface` | 128 MiB, or without root what `net.core.rmem_max` allows | The socket's count, in which a joined frame is one |
| The cable's memory, each way | 32 MiB | It holds the plug back |
| The stream | | It holds the cable back |
| A write to a plug | | Counted, unless the interface is down |
| Packets that wait for ARP | 16 MiB, at a container and at the router | The kernel's own, as on any router |
| A device's veth | [Its core's backlog](device-packets-vanish-on-lan.md) | The veth's count |

The outer end sends its count down the cable, and the LAN's end adds both to an eventfd that its host reads. Each loss becomes a row `queue_full`, `emulator`. When the command ends, both ends first pass on what waits.

**What failed.** A tap of 131,072 frames stayed at 1,000, since newer kernels refuse more than 32,767. `SIOCSIFTXQLEN` then failed in a user namespace, where netlink works. Both showed as counted drops. A failed write was first judged by `IFF_RUNNING`, which lags the carrier, so a wire that was unplugged under traffic counted against skein.

**Cost.** The cable's stream changed, and with it the protocol. A tap of the user's keeps the longer queue. A packet that is lost on its way to the attached machine already has a row `delivered`, for its endpoint took it, so the loss is a second row.

**Test.** `test_a_burst_that_the_link_can_carry_is_not_dropped` and `test_what_the_cable_has_no_room_for_has_rows` in `tests/system/test_attach.py`.
