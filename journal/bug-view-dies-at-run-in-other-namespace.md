# A standing view exited when a run began in another network namespace

**Found by** an independent check run by a model (its `store-fixes` part), in [an earlier fix](bug-status-denies-run-from-endpoint.md).

**How it showed.** `status --view` ended as soon as a run started in a container that shared the home folder.

**Cause.** The new refusal was an error of a kind that the view does not wait out.

**Fix.** It is now of the kind for hosts that are out of reach.

**Test.** `test_a_view_outlasts_a_run_in_another_network` in `tests/system/test_commands.py`.
