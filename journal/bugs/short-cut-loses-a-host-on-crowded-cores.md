# A cut of nearly the timeout can lose a host on crowded cores

**Who found it.** A model, while it checked the fix for eight hosts.

**How it showed.** With twelve hosts on two cores, 4 of 8 cuts of 1.91 to 1.94 s lost the host that was cut off.

**Cause.** It needs a TLS handshake with each of eleven peers within 0.3 s, and there they took up to 0.34 s.

**Fix.** None yet. [Fewer handshakes and resting workers](short-cut-loses-a-host-of-eight.md) halved the losses. A sign of life that needs no handshake is the next thing to try.

**Failed try.** A peer got 0.3 s more once its machine took a call again after a cut. On a busy machine 3 of 6 runs still lost the host, against 4 of 4 without. That only moves the limit, and puts off the loss of a host that is both cut and paused, so it was not kept.

**Measured.** In two traced runs on a busy machine, every peer had connected within about 0.1 s of the first. The first handshake then ended 0.15 s later in one, and none had in 0.33 s in the other. One thread of the cut host answers them all.

**Test.** `test_a_cut_of_nearly_the_timeout_loses_none_of_twelve_hosts_on_two_cores`, which is expected to fail.
