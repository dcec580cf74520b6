# A returning host removed a result from its former peers' new disks

**Found by** a model, in an independent check of [the tombstones' rolls](../whose-removal.md), which had caused it.

**How it showed.** Lent hosts removed their leftovers of a run. Two came back on empty disks, and became its only keepers. When `up` added the third, the run was deleted.

**Cause.** The roll named them, and only the withdrawn tombstones on their old disks could have shown that it was void. Taking the rolls for the whole defence was the wrong guess.

**Fix.** A joining host withdraws its tombstones before it starts, but for those that it made at another address.

The same check showed that a new `rm` with the same hosts passed for the withdrawn one. Each roll now also has the instant of its `rm`.

**Test.** `test_a_returning_host_removes_nothing_from_its_former_peers_new_disks` and `test_a_removal_is_not_taken_for_an_earlier_one_that_was_withdrawn`.
