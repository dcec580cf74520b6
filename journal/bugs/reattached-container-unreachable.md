# A container that was attached again could not be reached

**Found by** a model, in an independent check of 0.5.0.

**How it showed.** It had its old address, and got nothing until it spoke first.

**Cause.** Its new tap had a new random hardware address, and the router remembered the old one.

**Fix.** A tap that skein makes has a hardware address that follows from its place. The router also forgets a place's neighbour when a cable takes it, since another machine may have had it.

**Test.** `test_a_container_may_come_again_and_move_to_another_endpoint` in `tests/system/test_attach.py`.
