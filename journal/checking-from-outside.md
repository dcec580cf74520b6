# Checking the promises from outside

**Problem.** A result that agrees with itself proves little: a packet that the edge never saw is missing from the rows and
from the counts alike. The tests must also give the right answer on two busy cores, where most runs are `late`.

## Matching a datagram to its row

`packets.csv` has no payload. Matching by order or by time fails exactly when rows are missing, and a capture made by skein
is not independent. So the probe opens a socket for each datagram and uses its number as the source port. Each datagram
then has three accounts (sender, row, receiver), and the probes' clocks are tied to run time by their own rows, with no
wall clock. The price is 55,000 datagrams a probe.

Earliness is judged with no tolerance, from before `sendto` to the receiving kernel's stamp. Between machines a trip is
added to the nearest one back, which cancels the clocks' offset but could hide one early trip behind a late one.

Lateness is never judged against a fixed limit, only against what the result admits. No test failed through noise with 9 at
once on 16 shared cores, or two at once on 2 of them, at a load average of 30 to 46.

## A power cut on one machine

`SIGKILL` keeps the page cache, so it would pass a store that never calls `fsync`. A block device that drops writes needs
root. Instead a small preloaded library notes what each `fsync` covered, and the test removes the rest: bytes past the
synced length, and folder entries that no `fsync` of the folder saw. That is harsher than ext4. It does not model torn
blocks or overwrites, which a write-once store does not make. With the notes thrown away, the checker reports the result
lost, so the cut does bite.

Delay comes from a TUN device and a short Python loop, as the test kernel has no netem.

## What it found

| found | by |
|---|---|
| A saved result came back with another `summary.json` after one of four disks had filled: the revision and its sources were saved in two steps. Fixed in 092f0fc | fetching from each survivor alone |
| A host that woke from 10 s kept forwarding. Fixed in a1a6ed0 | [separate machines](logs/promise-checks.md#at-light-load) |
| A packet bounced between a host that was catching up after a stall and one that was slots ahead, each following its own routes | a storm under ThreadSanitizer, whose slowness left one host 1.8 s behind; then a 1 s pause in a storm |
| "Saved" with 2 copies while 3 hosts were up, after a one-way cut | reading the output of a test that passed; it now asserts 3 |
| A fresh run was refused as busy just after a healed partition | the fresh run after each fault |
| When every host was paused, each was `down` from when it woke, not 2 s after it stopped | the 3 s limit |
| Packets were dropped by a handover, during the drain, that `handovers.csv` did not list | matching each drop to its handover |
| The client waited 60 s on a host with a full disk, and 38 s on the small side of a partition | the slowest tests |

## Where the tests were wrong

- The checker first required every hop to use the epoch of its `arrived_ns`. That failed most of the fault tests, with 750
  such hops in one 300 ms pause. A straggler is charged as if it had just arrived, so it takes the epoch that it finds. Now an epoch
  that has ended is always a breach, and hops on a later one may not outnumber `out_of_order`.
- The power was cut as "saved" was printed, and `--out` was expected whole. The download comes after that line. There are now
  two cuts: one there, which checks the revision and that no half-written folder looks whole, and one after the download,
  which compares bytes.
- Notices were matched to handovers to the nanosecond. Each host reads the wall clock itself (91 ns apart in one run), so they
  are matched to 0.1 ms.
- The test shell first had phasing 39, as Halyard's first shell has. With no gateways to relay, London to New York was 167 ms one way; with
  phasing 5 it is 24 ms.
