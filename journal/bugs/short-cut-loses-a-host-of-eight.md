# A short cut lost one of eight hosts

**Who found it.** A model, in an independent check of 0.5.0.

**How it showed.** With eight hosts on two cores, a cable that was pulled for 1.75 s of a `host_timeout` of 2 s sometimes lost its host.

**Cause.** Each link needs a handshake between the cut's end and 2.3 s. Both ends of every link made one every 0.1 s, on top of those that had waited, so each was slow. Meanwhile the workers, which had nothing to do but wait, took half of the cores by yielding and waking every 20 µs.

**Fix.** A link has one direct handshake in 250 ms, and the end that moves the streams goes first. A worker that sleeps between windows anyway, and has been held for 200 ms, sleeps for 0.5 ms at a time. It was 2 ms at first, and for the counts below, but the host then took its wait for a stall of its own, which `test_blame.py` caught.
With twelve hosts on two cores and cuts of 1.91 s or more, 4 of 4 runs lost a host before, and 4 of 8 after. At six hosts to a core, eleven handshakes can still take over 0.3 s.

**Cost.** A run takes up to 0.5 ms longer to move again after a standstill.

**Test.** `test_a_short_cut_loses_no_host`. Like the run that showed the bug, it fails without the fix only on cores that are busy enough, and was not seen to.
