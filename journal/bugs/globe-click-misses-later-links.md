# A click on the globe reached only an endpoint's first link

**Found by** a model, in an independent check of 0.5.0's pages in Chromium.

**How it showed.** Each click on `home` said that `home.dish` had no packets, while `home.lte` had some.

**Cause.** A click chose the nearest node, and the first of a tie. Two endpoints in one city had the same fault.

**Fix.** A click on a dot goes through the pairs of all that share it.

**Tests.** `test_clicks_go_through_the_pairs_of_every_link` in `tests/system/test_globe_endpoints.py`.
