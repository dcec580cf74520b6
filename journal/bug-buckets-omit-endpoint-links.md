# The manual said that `buckets.csv` has every bucket that a real packet passes

**Found by** an independent check run by a model (its `core` part).

**How it showed.** An endpoint's own link dropped packets, and `buckets.csv` showed a route with no drops.

**Cause.** The table [was made for the sky](watching-buckets.md), since an endpoint's link already had its backlog in `links.csv` and its drops in `packets.csv`. Three pages of the manual did not say so.

**Fix.** Those pages name the buckets that it has, and where the others are. The program is unchanged.

**Test.** None, as only the manual changed.
