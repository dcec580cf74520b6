# With a lead, thousands of listed pairs stopped a run

**Found by** a model, in a check of runs at their limits.

**How it showed.** With 8,128 pairs and no real packet, a run that fitted 50 times over fell 5 s behind.

**Cause.** In each epoch, the choice of hot buckets judged a bucket once for each pair that passes it, and put each such passing into a tree. For each bucket that the pairs could overload, it also read every passage of every flow.

**Fix.** Each bucket is judged once, a sender's link is counted with one word for each bucket, and no way is walked to an empty set. That alone left the run 5 s behind, with 55% of its time in the passages, which are now chained by flow and by bucket. The choice is the same.

**Test.** `test_a_lead_for_thousands_of_pairs_costs_only_a_few_times_more`. Its 4,560 pairs took 12.9 s of CPU and now take 2.1, against about 0.4 for one pair.

**Cost.** None.
