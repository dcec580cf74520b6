# A rerun sent the queues that a lost host had taken with it

**Who found it.** A model, with the test that crosses changes with queues.

**How it showed.** In a rerun of a result that had lost a host, a gateway's one antenna carried twice its rate.

**Cause.** In the run, packets that were queued on a lost satellite's links went with its host. A rerun has only the `down`, which waits for nothing. So they were still sent, beside those of the antenna's next link.

**Fix.** The log gives the times of the losses, so such a packet is cut as it joins its queue. Scenarios before format 7 keep their answers.

**Test.** `test_an_antenna_loses_its_satellite`, in `test_changes_meet_queues.py`.
