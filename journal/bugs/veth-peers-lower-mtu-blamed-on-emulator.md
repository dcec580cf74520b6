# A lower MTU at an attached veth's other end was blamed on skein

**Found by** a model, in an independent check of the promises.

**How it showed.** A container lowered its own end to 1300. 100 longer packets were `delivered` and not received, 100 more rows were `queue_full` with the detail `emulator`, and the run was `degraded`.

**Cause.** A veth refuses such a frame as it does one for which there is no room.

**What is fixed.** The cable's outer end also asks for the MTU of a veth's other end, every 50 ms, and the LAN takes the lower. A frame that is too long for that is no loss of skein's.

**Fix.** The kernel does not tell a user who lacks `CAP_NET_ADMIN` over the other end's namespace. That stood as an open bug, until a second model saw that skein can at least know that it cannot ask. So it refuses such a veth.

**Test.** `test_a_sender_learns_the_mtu_of_an_attached_veths_other_end` and `test_a_veth_whose_other_end_cannot_be_asked_for_its_mtu_is_refused`, in `tests/system/test_attach.py`.
