# A test's guest booted without its modules now and then

**Who found it.** CI. A model had seen it fail once before, blamed the machine's load, and did not read the guest's console.

**How it showed.** `test_an_ordinary_user_has_mptcp_nat_and_attach` failed with `module virtio_pci not found in modules.dep`.

**Cause.** The tests that boot a stock kernel share one unpacked copy of it. Each ran `depmod` on that copy, outside the lock, and so wrote `modules.dep` again while another was reading it.

**Fix.** `depmod` runs once, before the copy gets its name. After that, tests only read it.

**Test.** The tests of `test_stock_kernel.py`, side by side.
