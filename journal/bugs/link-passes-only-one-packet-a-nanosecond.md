# A link passed at most one packet a nanosecond, whatever its rate

**Found by** a model, in a check of the stated limits.

**How it showed.** Behind 61 MB of 20 B packets on a link of 10 Tbit/s, a packet waited 3.9 ms for 0.9, under `valid`. The wait was in no bucket, so no queue limited it.

**Cause.** Each arrival was at least 1 ns after the one before, which keeps a link's order at the next router.

**Fix.** A packet that its link sends in under 1 ns may arrive together with the one before. Packets of one instant go on by flow and birth, so no flow is reordered. Ties on every link would have changed every digest, and let all that a falling delay brings together share one draw of loss. A refusal would have hit the many scenarios that use a terabit for a link with no limit. Formats before 12 keep the old rule, and so do cells and endpoints' own links.

**Test.** `test_a_link_passes_several_packets_in_a_nanosecond`.

**Cost.** Two vector operations for each group of hops. Packets that tie at a link with a `loss` event share a draw.
