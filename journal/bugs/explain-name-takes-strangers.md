# `skein explain` took strangers for a fleet's members

**Found by** a model, in an independent check of 0.5.0.

**How it showed.** `--to cache` also gave the pairs of a server `cache-origin`, and `--from home` those of `home-office`.

**Cause.** It went by the start of each name.

**Fix.** It reads the fleets and links from the result's scenario.

**Test.** `test_explain_takes_no_stranger_for_a_fleets_member_or_an_endpoints_link` in `tests/system/test_routing.py`.
