# A host with a new address forgot its removals

**Found by** a model, in an independent check of the operator's tools.

**How it showed.** An `rm` missed one of two hosts. The other's address was edited while the cluster was down, and `up` brought the run back.

**Cause.** `up` took the host for a newcomer, and emptied its `removed/`.

**Fix.** A joining host keeps the tombstones [that name it](../whose-removal.md) at another address.

**Test.** `test_a_removal_outlasts_the_edit_of_an_address`.
