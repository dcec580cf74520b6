# After a host's loss, a synthetic terminal still sends up to 400 ms of its queue

**Who found it.** A model, while it wrote [one rule for a change that meets a queue](../a-change-meets-a-queue.md).

**How it showed.** A terminal with a full uplink lost its satellite. It got 919 packets through if that was a host's loss, and 998 if it was a planned `down`. Its new link was busy for 400 ms with packets for the old one.

**Cause.** A synthetic packet's time is fixed once it is to leave within 400 ms, and it is then in a timing wheel or on another host. Other changes wait for that. A loss cannot.

**Fix.** None yet, and none was built. These were weighed:

| option | why not |
|---|---|
| Free the new link at once | Times in a queue then go back, which [made the survivors abort](host-loss-crashes-survivors-long-uplink.md) |
| Put the loss's `down` off by 400 ms | Every packet for those satellites is `host_lost` for that much longer |
| Hold packets until their epoch is settled | Births are drawn ahead of the workers, so a packet must be let go 150 ms before it leaves |

Such a run is `degraded`, and the hosts skip more synthetic traffic than this to catch up.

**Test.** `tests/open_bugs/test_queue_after_a_loss.py`, which is expected to fail.
