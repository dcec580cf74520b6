# A sweep's `inputs` failed on Linux 5.10

**Found by** a model, from reading.

**How it showed.** With `mount_setattr` made to fail as it does there, no run started. The refusal of a large folder advises `inputs`.

**Cause.** That call came with Linux 5.12.

**Fix.** Each mount in the tree is remounted read-only, on every kernel.

**Test.** `test_inputs_need_no_call_that_linux_5_10_lacks`. No real 5.10 was tried.

**Cost.** Nothing.
