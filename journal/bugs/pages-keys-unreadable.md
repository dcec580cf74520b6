# Two of the pages' keys could not be read

**Found by** a model, in an independent check of 0.5.0's pages in Chromium.

**How it showed.** "own downlink" and "event" had one colour, and the globe's key lay over satellites.

**Cause.** Both used brown. The key was drawn over the canvas, and grew with the links' loads.

**Fix.** The downlink is light blue, and the key has a strip above the globe.

**Tests.** `test_every_event_is_marked_and_in_a_colour_of_its_own` in `tests/system/test_report_over_time.py`, and `test_the_live_view_on_a_phone` in `tests/system/test_page_layout.py`.
