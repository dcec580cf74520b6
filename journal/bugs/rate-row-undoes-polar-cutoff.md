# A row that gave a grid's link a rate kept it up over the poles

**Found by** a model, in an independent check of 0.5.0.

**How it showed.** Two satellites at 84 degrees talked directly, with `cross_plane_max_lat = 60`.

**Cause.** Where the grid left a listed pair out, the table added it again as a link that joins no planes.

**Fix.** A pair that the grid has between planes keeps that limit, whether a table or a controller names it.

**Test.** `OwnLinks.NeitherARowNorAnOrderLiftsTheGridsLimitOfLatitude`.
