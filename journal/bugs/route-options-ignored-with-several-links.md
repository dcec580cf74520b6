# A route's options did nothing with several links, or on a device

**Found by** a model, in an independent check of 0.5.1.

**How it showed.** After `ip route change default ... initcwnd 60`, TCP still began with 10 segments.

**Cause.** The socket took another route: that of its link's own table, or a device's to 10.0.0.0/8.

**Fix.** [A link's table has copies of the main one's routes](../a-links-own-table.md), and a device has only its default route.

**Test.** The first three in `tests/system/test_own_routes.py`.
