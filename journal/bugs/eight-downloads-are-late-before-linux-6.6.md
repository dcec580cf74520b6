# Debian 12's own kernel was never steered

**Found by** a model, in a check of real packets at the edge.

**How it showed.** Where the kernel's release read older than 6.6, eight downloads on four cores had over 70% of their hops late. `check` and the manual said that they fit.

**Cause.** Steering needs a veth that reports its drops, and skein went by the release's name, though later releases of 6.1 have that fix. They also lack `rps_default_mask`, which came in 6.3.

**Fix.** The sandbox sends a datagram that is too long through a veth of its own, and sees whether the send fails. Where the default mask is missing, root sets the interface's own in sysfs. The kernel allows that to nobody else, so before 6.3 an ordinary user is still not steered. `check` then gives the figure for an unsteered host, for this machine. It takes another machine to be steered.

**Cost.** One more network namespace as a sandbox starts.

**Tests.** `test_root_has_its_endpoints_steered` in `tests/system/test_stock_kernel.py` boots Debian's 6.1. That guest is emulated, so its speed was not measured. `Fit.CountsADownloadForEachTerminalAndSaysHowManyFit` covers `check`.
