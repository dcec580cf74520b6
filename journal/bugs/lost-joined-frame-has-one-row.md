# A joined frame that `attach --interface` has no room for gets one row

**Found by** a model, reading the project's documents.

**How it showed.** While the cable's outer end was stopped, a machine on the wire sent more pairs of joined UDP segments than the socket could hold. The run was `degraded`, but each lost pair had one row.

**Cause.** A packet socket counts only the frames that it drops, and frees them unread.

**Fix.** None, as a limit of the design, for a user who lacks `CAP_NET_ADMIN`, or the modules `sch_ingress` and `cls_u32`.

For others, the interface gets an ingress queue that passes everything, since that counts segments. Whenever the socket is empty, what the queue has counted and skein has not passed on is lost.
On Linux 7.3 the queue counted 300 for 100 frames of three segments, from a veth and from a tap. We expect older kernels to leave out the frames that a virtual machine has joined, but did not try one. The socket's own count then stands.
With a classifier but no rule in it, the queue counted nothing.

**Cost.** While it is attached, the interface can take no other ingress queue. One that it had before [gets skein's filter](joined-frames-uncounted-beside-an-ingress-queue.md), and is of no use if it also filters what is sent. If the outer end is killed, skein's stays.

| weighed, and not built | |
|---|---|
| A filter that adds up segments | It needs eBPF, and so root |
| The interface's own counts | A veth or a tap counts a joined frame as one too |
| A second socket that keeps only headers | It fills as well, a little later. So does a mapped ring, though `net.core.rmem_max` does not limit that |
| Classic filters that sort frames among several sockets, each with its count | They see only a frame's bytes. On a veth, 20 B sent as 2, 4 and 10 segments had the same bytes, but for the IP id and its checksum, and each added 1 frame and 62 B to the interface's counts |

So without that right, nothing that outlasts a long enough pause tells these apart, and we know of no exact fix.

**The argument, checked** by a model that had not written it. It holds. On Linux 7.3, 100 frames of 2 segments and 100 of 10 each added 100 frames and 6,200 B to a veth's counts, and nothing to `ethtool -S`.
`/proc/net/netstat` does count a joined frame's segments, and needs no right. But IP first discards what is for another hardware address, as the LAN's frames are, so none of its counts moved.
Beside egress filters, an action on skein's own filter should give a count for one direction. That needs the module `act_gact`, which this kernel lacks, so it was not tried, and it would leave the other cases as they are.
Refusing them all was weighed. It would turn away runs that lose nothing, and a run that does lose a frame is `degraded` whatever its number of rows.

**Test.** For what is fixed, `test_each_segment_that_the_cable_has_no_room_for_has_a_row` in `tests/system/test_attach.py`.
