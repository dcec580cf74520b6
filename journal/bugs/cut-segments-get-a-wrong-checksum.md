# Source-routed segments that skein cut had wrong checksums

**Found by** a model, in a check of real packets at the edge.

**How it showed.** As root, with a few fast links, a TCP connection with a source route lost every large send to checksum errors.

**Cause.** skein cut those sends itself, and made the pseudo-header from the next hop's address.

**Fix.** [The kernel cuts large sends again](../large-sends-are-cut-by-the-kernel.md), for every user. The case then passed. `skein attach --interface` still cuts them, and was not tried with a source route.

**Test.** `EdgeTest.LargeSendsKeepTheirBytesAndTheirOrderThroughAStall`, which has no source route.
