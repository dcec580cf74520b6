# A lower MTU at an attached veth's other end was blamed on skein

**Found by** a model, in an independent check of the promises.

**How it showed.** A container lowered its own end to 1300. 100 longer packets were `delivered` and not received, 100 more rows were `queue_full` with the detail `emulator`, and the run was `degraded`.

**Cause.** A veth refuses such a frame as it does one for which there is no room.

**What is fixed.** The cable's outer end also asks for the MTU of a veth's other end, every 50 ms, and the LAN takes the lower. A frame that is too long for that is no loss of skein's.

**Fix.** None yet for a user who lacks `CAP_NET_ADMIN` over the other end's namespace, since the kernel does not tell them. The run is `degraded`, as before. That has a test in `tests/open_bugs/test_rows_of_a_cable.py`.

**Test.** `test_a_sender_learns_the_mtu_of_an_attached_veths_other_end`, in `tests/system/test_attach.py`.
