# A grid's link that a controller restored stayed up over the poles

**Found by** a model, in an independent check of 0.5.0.

**How it showed.** After `"up": false` and then `"up": true`, the link ignored `cross_plane_max_lat`.

**Cause.** The same as [for a table's row](rate-row-undoes-polar-cutoff.md).

**Fix.** The same. A restored link also gets its place among its satellite's links back, which settles ties between routes.

**Test.** `OwnLinks.NeitherARowNorAnOrderLiftsTheGridsLimitOfLatitude`.
