# A lead drops too many real packets behind a cold link

**Found by** a model that compared a moving sky with the exact model. It saw 8% for 7%, and the docs gave that as a small bias. It is not small.

**How it shows.** On a ring, the background and a real flow took three fast links together, and then one of 100 Mbit/s. Cells are the real flow's loss in percent, for seed 1. All of these runs were `valid`.

| fast links, Mbit/s | background | real packets | exact | 3 µs later | a lead | after the fix |
|---|---|---|---|---|---|---|
| 400 | 105% of 300 B | 500 B | 1.1 | 1.5 | **7.4** | 1.1 |
| 1,000 | 105% of 64 B | 500 B | 0 | 0 | **6.7** | 0 |
| 200 | 120% of 300 B | 1,500 B | 0 | 0 | **24.4** | 0 |
| 400, and half of the background joins at the last satellite | 110% of 64 B | 1,200 B | 0.1 | 0.05 | **10.2** | 0.1 |

**Cause.** [A sample's](sample-drops-too-many-behind-a-link.md). Nothing passes a packet on a link, so a large one has a gap before it, and the full queue drains in that gap. The front had the background only from the hot bucket on, with times from a sky that has no real packets.

**Fix.** The cold links that a pair takes towards a bucket that may fill are **approaches**. A synthetic packet that follows them up to a hot bucket is copied where it joins them. Making those links hot would do too, but would copy all that crosses them. A drop behind a loaded cold link that is no approach is rough: the pair was not yet known, or the front had no room.

That first fix was not enough. Where other traffic crossed the approaches and took a third of each, a flow lost 5.1% for 9.3%, and another 17.8% for 15.4%. That traffic gets between the packets, and the front lacked it. So on the way to an overloaded bucket, one with much other traffic is now hot (`find_mixers`). All 16 such rings then had the exact model's loss. Just under the rule's threshold, the worst of four was 0.8 points off.

The test also showed packets that were rough for no reason. A link is booked from when its packets leave their satellite's bucket, and a summary took that for a backlog of the link's own.

**Tests.** `test_a_packet_keeps_the_gap_that_it_makes_on_its_way_to_a_full_queue`, `test_traffic_that_crosses_the_way_to_a_full_queue_closes_that_gap` and `test_a_drop_behind_a_cold_link_is_rough_until_the_pair_is_learnt`.

In 0.6.1 the estimate that marked these drops as `rough` was deleted with its test, since [the exact check](../the-exact-check.md) measures the error.
