# A later revision was called saved, though its output was on one disk

**Found by** an independent check run by a model (its `store-fixes` part).

**How it showed.** A dead host came back with 60 MB of output that the others had no room for. `fetch --revision latest` printed `saved` and `3 copies`.

**Cause.** The count was always the first revision's.

**Fix.** `fetch` counts the copies of a later revision's own parts, and says `not saved` if they are fewer. `runs` goes on describing the saved result.

**Test.** `test_a_later_revision_that_is_on_one_disk_is_not_called_saved` in `tests/system/test_output_in_the_store.py`.

**Cost.** One more survey for a run that has several revisions, and a field in protocol 7.
