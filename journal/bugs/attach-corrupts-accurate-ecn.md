# `attach --interface` corrupted Accurate ECN's counter

**Found by** a model, in a review of 0.5.1.

**How it showed.** One mark reached an attached machine, which then uploaded. The server's kernel was told of 33, and the run was `valid`.

**Cause.** When skein cut a joined frame, it cleared CWR in all but the first segment. That is classic ECN's rule. With RFC 9768, CWR is the middle bit of a counter that every segment repeats.

**Fix.** CWR is cleared only if the frame's offloads have `VIRTIO_NET_HDR_GSO_ECN`, which a classic sender sets together with it. The same upload now reports 1.

**The rest of its kind.** skein cuts TCP nowhere else: endpoints' kernels cut their own. It joins segments for an endpoint only if their headers agree in AE, ECE and the IP header's mark, and never with CWR, so a kernel that cuts them again has nothing to clear. That was right already, and now has tests. It was not checked against a live receiver's count of marks.
A card that joins received frames and wrongly calls them classic still misleads skein, as it would the kernel's own forwarding.

**Tests.** `WireFrames.OnlyClassicEcnKeepsCwrToTheFirstSegment`, and more cases in `segment_run_test.cc`. `EachSegmentInATunnelHasSoundHeaders` had the old rule in its expected flags, for a frame without that offload.
