# A lower MTU at an attached veth's other end was blamed on skein

**Found by** a model, in an independent check of the promises.

**How it showed.** A container lowered its own end to 1300. 100 longer packets were `delivered` and not received, 100 more rows were `queue_full` with the detail `emulator`, and the run was `degraded`.

**Cause.** A veth refuses such a frame as it does one for which there is no room.

**What is fixed.** The cable's outer end also asks for the MTU of a veth's other end, every 50 ms, and the LAN takes the lower. A frame that is too long for that is no loss of skein's.

**Fix.** The kernel does not tell that MTU to a user who lacks `CAP_NET_ADMIN` over the other end's namespace, so `attach --interface` refuses such a veth and names the right. A veth with both ends in one namespace needs none.

**The argument, checked.** This was left open as something that skein cannot know. A model that had not written that tried it on Linux 7.3, and it is not quite so: with the other end at 1300 and without the right, frames with 1,304 B of payload were taken, and 1,305 B gave `ENOBUFS`. So probes could find the MTU.
That was not built. Probes are stray frames on the user's wire, they must go on for ever to see a change, and a full queue gives the same error. But skein can always tell that it does not know, which is enough to refuse.

**Tests.** `test_a_sender_learns_the_mtu_of_an_attached_veths_other_end` and `test_a_veth_whose_other_end_cannot_be_asked_for_its_mtu_is_refused`, in `tests/system/test_attach.py`.
