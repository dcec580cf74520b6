# `skein explain` gave the wrong cause while the receiver was down

**Found by** a model, in an independent check of 0.5.0.

**How it showed.** A packet that a failed link had dropped was said to have no way.

**Cause.** A run routes to the satellite that a down endpoint would have. The table for one destination went by the satellite that it has, which is none.

**Fix.** `last_router` says where routes to a node end, for that table, next hops, PoPs and the balancer.

**Test.** `SteeredRing.AFailedLinkIsBlamedThoughTheReceiverIsDownToo`.
