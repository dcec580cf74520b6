# The smaller side of a partition saved a result without a confirmed event

**Found by** a model, in an independent check of 0.5.0.

**How it showed.** The client was with two hosts of five. The three confirmed an event, and the saved result lacked it for good.

**Cause.** The client held back only if it reached a single host.

**Fix.** It holds back whenever the hosts out of reach may have been the side that is up, also if they fell silent and are off by now. It gives a draft, and the hosts make the result when they meet.

**Cost.** Such a client gets `not saved` and status 5.

**Test.** `test_a_client_with_two_hosts_of_five_leaves_the_result_to_the_others`, in `tests/system/test_out_of_sight.py`.

The minority's half of `test_a_partition_degrades_the_run` expected the wrong side's account to be saved. It now expects a draft, puts that through the same checker, and checks that the saved result is the majority's.
`test_the_far_side_of_a_partition_makes_no_result_of_its_own` had its client with two hosts of five. It now has three of six, so the far side is as large as before.
