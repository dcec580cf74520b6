# Load along a path outlived its satellite

**Found by** a model, in an independent check of 0.5.0.

**How it showed.** 981 packets were delivered through a satellite that could pass 602 before it went down.

**Cause.** Plain hops leave it to the downlink to find that a satellite has gone down meanwhile. This load takes no downlink.

**Fix.** The same check is made where it ends.

**Test.** `test_load_along_a_path_is_lost_with_its_last_satellites_queue` in `tests/system/test_routing.py`.
