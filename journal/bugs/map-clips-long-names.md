# The report's map clipped long names

**Found by** a model, while checking the report with names of 63 characters.

**How it showed.** The names of the pair's ends ran off the map, and so did the title of its exported figure.

**Cause.** SVG does not wrap text.

**Fix.** The map wraps them as the plots do.

**Test.** `test_a_report_and_its_figures` in `tests/system/test_page_layout.py`.
