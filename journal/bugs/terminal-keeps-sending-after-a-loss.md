# After a host's loss, a synthetic terminal still sent up to 400 ms of its queue

**Who found it.** A model, while it wrote [one rule for a change that meets a queue](../a-change-meets-a-queue.md).

**How it showed.** A terminal with a full uplink lost its satellite. It got 919 packets through if that was a host's loss, and 998 if it was a planned `down`. Its new link was busy for 400 ms with packets for the old one.

**Cause.** A synthetic packet's time is fixed once it is to leave within 400 ms, and it is then in a timing wheel or on another host. Other changes wait for that. A loss cannot.

**The first argument** was that it had no fix. These were weighed:

| option | why not |
|---|---|
| Free the new link at once | Times in a queue then go back, which [made the survivors abort](host-loss-crashes-survivors-long-uplink.md) |
| Put the loss's `down` off by 400 ms | Every packet for those satellites is `host_lost` for that much longer |
| Hold packets until their epoch is settled | Births are drawn ahead of the workers, so a packet must be let go 150 ms before it leaves |

**A check of that argument,** by another model, found that it holds only in part. All three options ask what a running host can do about packets that it has timed. But a terminal's queue is kept on its satellite's host. So if that satellite is lost, the queue is gone with the host, and the next one starts with an idle link. That is from reading. The figures above came from a rerun, which loses no host, and a rerun has the time of each loss in its log.

**Fix.** From scenario format 11, a rerun cuts such a packet as it joins its queue, as it [already did between routers](rerun-keeps-a-lost-hosts-queues.md). Its counts and digest are then those of a planned `down`.

**What is left.** The argument holds for a terminal that the loss moves off a satellite which is still up. Its packets are on their way and will arrive, and its link never passes its rate. Such a run is `degraded`. The README lists this among the limits of the design.

**Test.** `test_a_rerun_loses_a_synthetic_terminals_queue_with_its_satellites_host`, in `test_changes_meet_queues.py`.
