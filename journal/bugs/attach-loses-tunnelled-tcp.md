# Tunnelled TCP from an attached interface vanished

**Found by** a model, in an independent check of 0.5.0.

**How it showed.** With `attach --interface`, TCP in VXLAN got under 1 Mbit/s of 50, and the result showed no drop.

**Cause.** The cable passed joined frames on with virtio's header, which cannot describe a tunnel. The endpoint's kernel took them for plain TCP and dropped them, and the cable ignored failed writes.

**Fix.** The cable carries only frames as a wire would. The plug for an interface cuts joined TCP and UDP itself, also inside a tunnel, and finishes checksums. What it cannot cut is [counted as lost](attach-drops-packets-unrecorded.md).

Having the kernel cut them, by a `tc` redirect to a tap, was not built: it needs `CAP_NET_ADMIN` and more modules, and would outlast a killed command.

**Cost.** A write for each segment at the LAN's end, in place of one for up to 45.

**Test.** `test_large_sends_inside_a_tunnel_are_cut_as_a_card_would` in `tests/system/test_attach.py`, and `wire_frames_test.cc`. GRE and SCTP have only the latter.
