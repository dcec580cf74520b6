# A host with a former file called one copy saved

**Found by** a model, in a check of the operator's tools.

**How it showed.** A cluster of one had grown to three, and its first host had not restarted. A run on that said `saved, 1 copy`.

**Cause.** The host counted by its own file, and the client took its word.

**Fix.** A host's status has the size of its file. If that is under three and under the client's, the host is given no run, since it would have too few mirrors too. The client also counts such a host's copies for itself, and then asks another.

**Tests.** `test_a_host_that_knows_of_no_others_does_not_call_one_copy_saved`.

**Cost.** Such a host takes no run until it has been restarted.
