# Endpoints share nothing by accident

**Found by** independent checks run by models.

**The problem.** Libraries look for signs that their peer is on the same machine, and then leave the network. With UCX's defaults, two endpoints moved 1,106 MB/s over a link of 1 Mbit/s,
through the `/dev/shm` that they shared. The verdict was `valid`, and `packets.csv` had only the handshake. Every endpoint also had one hardware address, `/etc/hostname` and `/etc/machine-id`.

**The rule.** Whatever a program compares to find a neighbour, or uses unasked to reach one, is the endpoint's own. Ordinary files stay shared, since a user has to name those.
The same UCX test now gives 0.11 MB/s, as it does when it is forced to TCP.

| what | choice | why |
|---|---|---|
| `/dev/shm` | One tmpfs for the sandbox, with a folder for each endpoint | A tmpfs for each would let each take half of the memory |
| IPC namespace | Made with the network namespace | 2,000 took 0.067 s of processor time, so making them lazily is not worth the code |
| Hardware address | `02:00` and the IPv4 address | It is unique across hosts with no agreement, and easy to read in a capture |
| Machine id | A hash of the name and address, also for D-Bus's copy | A program that takes its node id from it behaves alike in every run |
| Boot id | Random | Lock files pair it with a process number, and those start again in every run |
| `/etc/hostid` | Left out | `gethostid` then goes by the endpoint's address |

Covering the boot id has a side effect. In a nested user namespace the kernel mounts a new `/proc` only if the parent has one with nothing covered, and rootless containers need that.
So the sandbox keeps a second, bare `/proc` out of sight. We knew this from the kernel's rule and not from a failure; a test now starts such a container.

A scenario, a store or a `TMPDIR` in the machine's `/dev/shm` would have vanished, so the folder that holds each is mounted into every endpoint's.

**Not taken.**

- A `/tmp` for each endpoint. Scenarios pass files between endpoints that way on purpose, and a library that meets its peer there still finds no common memory.
- Keeping all folders that the machine's `/dev/shm` has at the start. Some libraries keep their segments in one, so a leftover would bring the bug back.
- A process namespace for each endpoint. Stopping in good order follows pipes between all of a host's processes.
- The firmware's `product_uuid`, which only root can read. It is still the machine's.

**Cost.** 2,000 endpoints with no applications, on four cores of a crowded machine, reached their first progress line in 14.3, 10.9 and 11.5 s with 0.4.0, and in 14.0, 5.9 and 6.4 s after this change and others of the same day.
The noise is larger than any cost.

**Tests.** `tests/system/test_identity.py`.

## Four small bugs at the endpoint's edge

**The next hop never answered.** Scapy asks for the next hop's address itself, waited 2 s for each packet, and its requests counted as lost. Its probes now take 0.07 to 0.12 s.
The receiver spots an ARP request or neighbour solicitation for the next hop, and the transmitter sends the answer. Neither enters the run, so neither has a row, and the next hop answers in an outage too.

| option | why not |
|---|---|
| Give the hub's veths addresses, so that the kernel answers | The hub would get an IP stack and a neighbour entry for each endpoint, in a table that holds 1,024 |
| Answer from a thread of the sandbox | The transmitter dates a release by counting the frames that a station has taken, and a stranger's frame would put that count out |
| Answer for every address | Duplicate address detection would always fail |

A later check by a model sent 200,000 requests in a burst. 29,648 had neither an answer nor a row, since only 1,024 answers may wait, and the run was `valid`. 0.4.0 gave each a row.
A question that finds no room is now `no_route`, as it was then, and one whose answer the kernel refuses is an emulator's drop. In the same flood, 148,618 answers and 51,382 rows made up the whole.

A solicitation that named the next hop but was addressed to another endpoint was answered too, and so had no row. It is now a packet like any other.

The permanent neighbour entries stay, so that no packet waits for an answer when a program turns ARP on. We expected no other traffic then, but the kernel sends two multicast listener reports. They are `no_route`, as any multicast is.

**"Time exceeded" quoted the TTL as sent.** Hops do not touch a packet's bytes, so the quote had the first TTL, which scamper reads as a hidden MPLS tunnel. It now has 1, with the checksum to match.

**A server that was down answered its own oversized packets.** This lead was real. The answer for a PoP with no gateway left went by a flag that is also set when the server itself is down. Such a packet is now lost as a small one is.

Tests for these three are in `tests/system/test_next_hop.py`.

**A page could not read the API.** Every answer now allows any origin, and `OPTIONS` is answered. A list of origins would protect nothing: the API listens only on the endpoint's loopback,
and a browser there can load pages only from the run's endpoints or from files. `POST /handover` still needs `handover.by_apps`. The tests are in `tests/unit/apps/api/api_http_test.cc`.

## Two reports with no script

**Pages of 64 KiB.** The kernel refuses a ring whose blocks are not whole pages. The blocks are now 64 KiB, and there are half as many. We had no such kernel to try it on.

**Eight of ten pings.** `test_stock_programs_work_over_both_ip_versions` once counted 8 replies on two crowded cores. Our first guess was that IPv6 is not ready at time zero, but its local route was there in 24 of 24 starts.
Stopping the host for 0.8 s near the last request gave exactly that count, with all 20 packets `delivered` and the verdict `late`. After its last request, a ping that has had replies waits only one interval, or two round trips.
So skein was right, and the test assumed no stall. It now sends its twelve pings one by one, and each must get its reply. No log of the first failure was kept, so this is the likely cause and not a proven one.
