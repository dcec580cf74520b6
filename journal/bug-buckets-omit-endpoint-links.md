# `buckets.csv` left out the endpoints' own links

**Found by** an independent check run by a model (its `core` part).

**How it showed.** An endpoint's own link dropped packets, and `buckets.csv` showed a route with no drops. The manual says that it has the buckets that real packets pass.

**Cause.** The table [was made for the sky](watching-buckets.md), and only routers and cells were watched.

**Fix.** `QueueWatch` (`src/dataplane/queue/`) writes the rows of an endpoint's link, in or out of a cell, and of the cell itself. The report plots them with the others.

**A wrong turn.** At first only the manual was changed, to say which buckets the table had. That weakened the promise and fixed nothing.

**Cost.** With `record.buckets`, two more rows in each epoch for each pair.

**Test.** `test_an_endpoints_own_links_have_rows` in `tests/system/test_path_buckets.py`.
