# `attach --interface` ended when its interface went down

**Found by** a model, as a lead in an independent check of 0.5.0.

**How it showed.** After `ip link set down` and `up`, the command had exited with 1.

**Cause.** A packet socket reports `ENETDOWN` once, and the cable took any error for the end.

**Fix.** It goes on, and ends only when the interface no longer exists.

**Test.** `test_an_interface_may_go_down_and_up_but_not_away` in `tests/system/test_attach.py`.
