# The globe showed the wrong link as down

**Found by** a model, in an independent check of 0.5.0's pages in Chromium.

**How it showed.** The dot named `home.dish` was white while the dish was down, and red while `home.lte` was.

**Cause.** Both links are at one place. The last dot covered the first, and the first name kept out the last.

**Fix.** All endpoints at one place share a dot, with a red slice for those that are down. Their names are stacked, and each is red if it is down.

**Tests.** `test_the_link_that_is_down_is_the_red_one` in `tests/system/test_globe_endpoints.py`.
