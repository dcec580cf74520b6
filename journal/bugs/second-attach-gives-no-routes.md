# A container's second attachment had no routes

**Found by** a model, in an independent check of 0.5.0.

**How it showed.** Once it left its first endpoint, it got "Network is unreachable".

**Cause.** Both attachments' routes had one metric, and a route that exists is passed over.

**Fix.** The metric includes the interface's number, so the earlier attachment wins while it lasts.

**Test.** `test_a_container_may_come_again_and_move_to_another_endpoint` in `tests/system/test_attach.py`.
