# An attached wire's low MTU made the run `degraded`

**Found by** a model, in an independent check of 0.5.0's fixes.

**How it showed.** With `attach --interface` on a wire whose MTU was 1400, each longer frame became an `emulator` row, and its sender never learned why.

**Cause.** The LAN knew nothing of the wire's MTU, and the cable took any refusal for lack of room.

**Fix.** The cable's port follows the wire's MTU, and a bridge has the least of its ports'. So the endpoint cuts a longer packet or answers it, as any router does. A frame that the wire refuses for its length is no loss of skein's. The port stops at 1280, below which the whole LAN would lose IPv6.

**Cost.** The LAN's other members get that MTU from their router too. The cable has one more kind of note.

**Test.** `test_a_sender_learns_the_mtu_of_an_attached_wire` in `tests/system/test_attach.py`.
