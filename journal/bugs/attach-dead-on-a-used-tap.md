# A tap that a virtual machine had used carried nothing

**Found by** a model, in an independent check of 0.5.0.

**How it showed.** `attach --tap` reported success, and no frame passed.

**Cause.** A lasting tap keeps its last user's size of virtio header, and the cable assumed 10 bytes.

**Fix.** Taps are opened with no such header. Their offloads, send buffer and address filter, which last too, are reset.

**Test.** `test_a_tap_works_whatever_its_last_user_set` in `tests/system/test_attach.py`.
