# With two links, a program's own default route was ignored

**Found by.** A model, in an independent attempt to break the fixes of 0.5.1.

**How it showed.** All 100 flows of a multipath route left by the dish.

**Cause.** The first fix of the path's MTU added rules that overruled the main table. No release had this.

**Fix.** [The present one](no-path-mtu-with-several-links.md) changes no route that such a socket takes.

**Test.** `tests/system/test_rules_of_every_link.py`.
