# Long names and narrow screens cut off the pages' figures

**Found by** a model, in an independent check of 0.5.0's pages in Chromium.

**How it showed.** Names of 63 characters pushed the pair table's figures out of sight, and ran off a downloaded SVG. On a phone, a sweep's means and the live clock were cut off.

**Cause.** Names could not wrap, and tables had a least width.

**Fix.** Names wrap, in SVG too. On a narrow screen a row's name and the clock each get a line.

**Tests.** `tests/system/test_page_layout.py`, which measures the boxes in Chromium.
