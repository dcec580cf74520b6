# After a short cut near a run's end, the view's counts for pairs are short

**Found by** an independent check run by a model (its `history` part).

**How it showed.** `status --view` was cut from a host for 1.5 s, a second before the end. A pair's count stayed at about 400 of 501.

**Cause.** After a failure the view waited 1 s before it asked that host again, and gave up if the run ended meanwhile. Nor would a host that had finished give the header that the view asks for first.

**Fix.** A host marks the last piece of its feed, and gives its last run's header after the end too. `status --view` asks each host of a cluster until it has that piece, or the next run starts.
`run --view` asks each once more before it exits.

**Test.** `test_live_answers.py::test_a_view_that_was_cut_from_a_host_at_the_end_has_every_packet`.

**Cost.** One more field in protocol 7. A silent host holds up the end of `run --view` by up to a second more.
