# What `nat` could not translate had no row

**Found by** a model, in an independent check of 0.5.0's fixes.

**How it showed.** A device sent ten echo replies that nobody had asked for. The result had none of them, and was `valid`.

**Cause.** [An earlier fix](stray-fin-leaves-with-private-address.md) had the endpoint's kernel drop what connection tracking calls invalid.

**Fix.** That rule is gone. Such a packet leaves the endpoint with its private source, and skein drops it as it enters, as `no_route`. A counter on the rule would have given rows with no time, size or ports.

**Cost.** A look at each packet's source address.

**Test.** `test_nat_lets_the_endpoints_own_server_be_reached_and_no_private_address_out` in `tests/system/test_devices.py`. It asked that a stray FIN have no row, which was this bug. It now asks for a `no_route` row, in both IP versions.
