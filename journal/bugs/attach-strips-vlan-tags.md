# An attached interface lost its frames' VLAN tags

**Found by** a model, in an independent check of 0.5.0.

**How it showed.** Packets of an access point's other VLANs were routed as the endpoint's.

**Cause.** The kernel takes the tag off before a packet socket sees the frame, and gives it only in `PACKET_AUXDATA`.

**Fix.** The plug puts it back.

**Test.** `test_a_frame_keeps_its_vlan_tag` in `tests/system/test_attach.py`.
