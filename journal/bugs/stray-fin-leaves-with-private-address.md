# A stray FIN passed `nat` with its private address

**Found by** a model, as a lead in an independent check of 0.5.0.

**How it showed.** A device's TCP segment that belonged to no connection crossed the sky from 10.16.0.2.

**Cause.** Linux translates no packet that connection tracking calls invalid, but forwards it.

**Fix.** Those are dropped, as by a home router, and [each has a row](nat-drops-without-a-row.md).

**Test.** `test_nat_lets_the_endpoints_own_server_be_reached_and_no_private_address_out` in `tests/system/test_devices.py`.
