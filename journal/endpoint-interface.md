# An endpoint's eth0, as applications may change it

**Problem.** Users of other emulators report what happens when a program touches its interface, and each fault was here too.

| a program | got |
|---|---|
| sends with `UDP_SEGMENT`, as QUIC stacks do | `EIO` before Linux 6.11, because `eth0` had checksum offload off |
| lowers the MTU, or takes `eth0` down | Each packet that the veth refused was offered again for 0.5 s, holding up the rest, and then blamed on the emulator. Before Linux 6.6 a veth does not report a frame that is too large, so that one would read `delivered` |
| takes `eth0` down and up | No route and no IPv6 address for the rest of the run |

## Offloads
Checksum offload was off only because segmentation offload goes with it, and the hub must see single packets.

| option | |
|---|---|
| Turn off only the segmentation features | Chosen. A program can turn them on again, so the sandbox turns them off whenever netlink says that they changed. In between, a large send is one frame, and is recorded as `too_big` |
| Cut large frames at the edge | They do not fit the ring's frames. The kernel's other path for them is the socket's buffer, which a stock `rmem_max` holds to three of them. Not built |
| `gso_max_segs = 1` on `eth0` | The kernel cuts every send itself, whatever ethtool says, so there is no such moment. Built in `4fdf0f3`, and removed |

**Wrong guess.** That `gso_max_segs` would cost only a little processor time. TCP reads it too, and then paces and sends one segment at a time. One BBR flow on a 4 Gbit/s link,
`bench/run real-load --scenario tcp-1 --duration 2` on an overloaded 32-core guest, in turns with the program before the change:

| | Gbit/s | before the change |
|---|---|---|
| `gso_max_segs = 1` | 0.30, 0.31, 0.33 | 3.7, 4.5, 4.0 |
| Features off | 2.6, 3.0 | 3.6, 5.2 |

The second row's program also has exact order in it, and the guest was busier still, so its gap is not the offloads' price alone. The harness divides by the time asked for, which overstates a run that overran.

The ring has `PACKET_VNET_HDR`, so each frame says where its checksum starts and goes. Working that out from the IP header would be wrong for a tunnel that a program has set
up, where the unfinished sum is the inner packet's. The header cannot say that SCTP's CRC is meant, so that offload is off too.

## What eth0 can take
A refused send does not say why, and an older kernel may not refuse. So the outlet asks the kernel for the interface's state, MTU and hardware address: before each send on an older kernel,
and otherwise at most every 100 us, and after any refusal. Mirroring netlink's news into the host would save those calls, but would always be a little behind the program that made the change.
The outlet [later](a-million-real-packets.md) came to poll a netlink socket itself, which is not behind.

Routes come back by a thread in the sandbox's init. One netlink socket with `NETLINK_LISTEN_ALL_NSID` hears every endpoint's changes in order. Watching the hub's ends of the veths would show only
the carrier, and so miss an MTU under 1280, which also removes IPv6. It acts only when the interface becomes usable again, so a route that a program deletes stays deleted.

## Where a packet is too big
| option | |
|---|---|
| At the last router, as on the Internet | Fragments would be born inside the model, from bytes that a replay does not have |
| At the entrance, as in a tunnel | Chosen. Fragments are ordinary entries, and a packet that may not be cut expires at its first router by the same path as one whose TTL ran out |

The price is that 20 bytes more cross the sender's link for each cut.

## Congestion control
A namespace inherits the machine's default, and may set only an algorithm that the machine allows to everyone. The kernel that this was developed on is built with BBR as its default and
does not allow CUBIC; a stock one is the other way round. A route's `congctl` has no such limit, but it overrides what a program chose before connecting. So the sysctl is used where it can be, and the route only
where the sysctl refuses the algorithm. At first the default was not put on routes, so as not to override programs unasked. But then one scenario ran BBR on one machine and CUBIC on the next, for every
program, while the override reaches only those that choose before connecting, on a machine that restricts CUBIC. A preloaded library would miss static programs, and BPF needs root; neither was tried.

**Wrong guess.** That CUBIC is always allowed.

## Names
Files were mounted over the machine's `/etc/hosts` and the rest. When anything on the machine renames a new file into place, the kernel removes such mounts in every namespace.

| option for `/etc` | |
|---|---|
| overlayfs | Best for programs, since `sed -i` would work. A user namespace may mount it only from Linux 5.11, and not over a folder with mounts in it, as in a container. Not built |
| A folder of links to the machine's, mounted elsewhere | Changes each file's real path, which AppArmor profiles go by. Not built |
| A tmpfs with a bind mount for each entry | Chosen. It costs each application's mount namespace about 150 mounts |

An endpoint's `hosts` is copied when its first process starts, since 4,000 copies of 4,000 names would take about 600 MB.

## Starting 4,000 endpoints
Starting took worse than linear time. `perf` put 47% of the start of 2,000 in `proc_sys_compare`, `__d_lookup` and their kin. The kernel caches each namespace's `/proc/sys/net/ipv4` under
the same parent and name, so all share one hash chain, and each endpoint's options walked every earlier one's. Remounting `/proc` after each endpoint empties that cache.

| endpoints | before: seconds to start, and in the kernel | after |
|---|---|---|
| 1,000 | 5.2, 4.4 | 3.0, 1.8 |
| 2,000 | 14.7, 12.6 | 6.4, 3.8 |
| 4,000 | 46.0, 40.7 | 13.4, 7.0 |

One run each, on a 32-core guest with a load of 60 to 95, which is why all are slow. What is left is the kernel making namespaces and veths.

**Wrong guess.** The hub's search of its peers' namespace numbers, which is also linear for each veth. It did not stand out in the profile.

## traceroute hangs
With `-T` or `-I`, traceroute 2.1.2 spins for ever in about one trace in 700. Linux can leave a raw socket's error flag set after the error has been read, and traceroute
never clears it. The same race shows on a plain tun device. UDP probes, its default, are not affected. `mtr --tcp` can miss a hop, in up to one trace in 100.

## When a steered packet counts as released
With receive packet steering, a packet is released when its endpoint's core takes it. The edge looks at least every 0.1 ms, and `released_ns` is the last time that it saw
the packet waiting. A wait in a queue that a program has put on `eth0`'s ingress counts too. A host's *n*th endpoint uses the *n*th of the applications' cores, counting round,
of up to eight for each receiver. Steering needs Linux 6.6, since older kernels may not report a full queue.
