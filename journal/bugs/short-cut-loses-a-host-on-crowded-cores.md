# A cut of nearly the timeout could lose a host on crowded cores

**Who found it.** A model, while it checked the fix for eight hosts.

**How it showed.** With twelve hosts on two cores, 4 of 8 cuts of 1.91 to 1.94 s lost the host that was cut off.

**Cause.** It needed a TLS handshake with each of eleven peers within 0.3 s, and there they took up to 0.34 s. In two traced runs on a busy machine, every peer had connected within about 0.1 s of the first. The first handshake then ended 0.15 s later in one, and none had in 0.33 s in the other. One thread of the cut host answers them all.

**Fix.** Each pair shakes hands once more before the run, and leaves that connection idle. Once a probe's TCP connection opens, the two heartbeat threads exchange their times over it, and that is a sign of life. Nothing was written to it during the cut, so it waits for no retransmission. On a machine with a load of 80 to 150, 6 of 6 cuts of 1.95 s lost the host before, and 0 of 6 after.

| option | why not |
|---|---|
| [Fewer handshakes and resting workers](short-cut-loses-a-host-of-eight.md) | Kept, but they only halved the losses |
| 0.3 s more once a machine takes a call again | 3 of 6 runs still lost the host, against 4 of 4 without. It only moves the limit, and puts off the loss of a host that is both cut and paused |
| Count the TCP connection itself | A paused host's kernel takes calls too |
| A token on a plain connection, or a resumed session | Every connection is promised to be TLS with a certificate at both ends. Not built |

**Wrong guess.** The line was first read only while a peer's heartbeats were overdue. A question that was left over from one fault would then be answered into the next cut, and the line would wait like the others. So it is read with every heartbeat.

**Cost.** Five handshakes a pair at the start, in place of four, and one more system call for each heartbeat. Hosts on loopback have no spare line.

**Test.** `test_a_short_cut_loses_no_host_though_no_handshake_ends_in_time` and `test_a_cut_of_nearly_the_timeout_loses_none_of_twelve_hosts_on_two_cores`.
