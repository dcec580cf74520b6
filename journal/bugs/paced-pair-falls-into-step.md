# Under a lead, a paced pair falls into step with a full queue

**Found by** a model that compared a lead with the exact model in random worlds.

**How it shows.** A listed pair lost 57.9% for 53.2%. On a ring that was then made for it, the pair lost **0% for 36.5%**. Both were `valid`, with no packet rough.

**Cause.** The pair was paced by its own full uplink, and the background by another. Whom a full queue then drops depends on their phase. In the exact model, a satellite with other traffic shook the real packets' times by microseconds. Under a lead it was cold, since none of that traffic went on to the full queue.

**Fix.** On a pair's way to an overloaded bucket, one that is over 2% full of other traffic is hot. If the pairs take under a tenth of the overloaded bucket, that is only while the front has under 5 M hops a second. The ring now has the exact model's loss, and the random world is within 0.4 points in each second.

**Tried first.** To count such a bucket as a mixer, whatever the room. It gave the same answers, but a mixer is shed only with its overloaded bucket, so a full front would have lost buckets that matter more.

**What is left.** For light pairs, a front with no such room leaves those buckets cold, and marks nothing. The error needs both flows to be paced to within microseconds, with packets of one size. It was not seen on either benchmark.

**Test.** `test_traffic_that_only_the_real_packets_meet_keeps_them_out_of_step_with_a_full_queue`.
