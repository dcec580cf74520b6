# Under slack, a full cold link passed a move on to a pair's queue

**Found by** a model, in random worlds with a lead, slack and moves.

**How it shows.** A listed pair lost 37.9% for 51.8%, with no packet rough, on each of five seeds.

**Cause.** A move changes how often a flow is parked, which makes a burst. An overloaded link before the pair's path was cold, so it met that burst in parked time, and dropped it. The copies beyond then had a hole in true time, and the pair's queue drained. In that world the queue never regained the step in which it had dropped all of the pair's packets.

**Fix.** Under slack, a busy bucket is hot if it gives a tenth of the load of an overloaded one on a pair's path. The pair then lost 51.8, 51.9 and 44.1% on three seeds, each as in the exact model.

**What is left.** A smaller feeder can still leave a hole, of under a tenth of the slack for each parking. So can a bucket that is not busy, if its queue is shorter than the burst.

**Test.** `test_a_full_link_before_the_pairs_path_passes_on_nothing_of_a_move`.

**Cost.** On Halyard with its pairs listed, two hosts and 20 ms, the front took 6.6% of the background's processor time, and 6.8% before.
