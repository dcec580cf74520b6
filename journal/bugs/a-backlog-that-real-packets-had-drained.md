# A lead meets a backlog that real packets had drained

**Found by** a model that compared a lead with the exact model in random worlds.

**How it shows.** A listed pair's mean delay was 86.98 ms for 85.90, where chance gave 85.56 to 85.91. The run was `valid`, and no packet was rough.

**Cause.** A full link fed a gateway's link of the same rate, which so kept an old backlog of 9.4 ms. The pair took a share of the first link, and in the exact model that backlog drained. The second link was on no pair's way, so it was cold, and in the background it never did. Then its antenna turned, and its queue was routed onto the pair's way.

**Fix.** A busy bucket that flows pass after a hot one is hot too, whatever room the front has. That world now has the exact model's figures. It gives Halyard's front 3% more hops at scale 1.

**What is left.** Such a bucket turns cold once no hot one has led to it for 0.2 s, and then has the background's backlog again. The error is at most that bucket's queue, and lasts only where the load is within a few percent of the rate.

**Test.** `test_a_route_that_moves_onto_a_queue_finds_that_its_own_packets_have_drained_it`. It had 0.91 ms for 0.05.
