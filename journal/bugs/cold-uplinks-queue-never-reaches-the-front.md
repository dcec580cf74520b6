# A cold uplink's queue never reaches the front

**Found by** a model that compared each packet of Halyard under a lead with the exact model. No pair's mean was over 0.04 ms off, but for 0.1 s after one slot's start three uplinks of one gateway were up to 7 ms short, with no packet rough.

**How it shows.** A gateway with four antennas had one full uplink, which no pair took. Each time that antenna turned, its queue went to the others. A listed pair on one of those waited 6.3 ms for 9.0, in a `valid` run.

**Cause.** A packet that looks up its route again was taken to have a copy if any bucket of its router was hot. So the cold uplink's packets were never copied.

**Fix.** It has a copy only if the bucket that it waited in was hot (`Tap::note_return`).

**Test.** `test_the_queue_of_a_cold_uplink_whose_antenna_turns_joins_a_hot_one`.
