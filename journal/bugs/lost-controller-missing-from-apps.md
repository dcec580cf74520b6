# A controller that died with its host had no entry in `apps`

**Found by** a model, in an independent check of e2963478 that compared clients' records with results.

**How it showed.** With the first host killed, its applications were listed as `lost`, and `controller@h1` with its status. `controller` was absent.

**Cause.** A part's header listed only the scenario's applications, and the summary marks as lost only what the header lists.

**Fix.** The header lists the controller's program too. The summary marks it as lost on each host that was down, and had outlasted all those before it. Stored results have no such entry in their headers, and read as they did.

**Test.** `test_the_links_of_a_lost_controller_count_for_the_next` in `tests/system/test_controller.py`.
