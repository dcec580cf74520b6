# A host that was started just after a kill did not start

**Found by** CI, where `test_a_run_whose_hosts_all_crashed_is_named_while_one_is_away` failed once and so held back 77 fixes.

**How it showed.** `kill -9` of a host, and `cluster up --here` at once, gave "port 15440 is in use: host h0 is already running".

**Cause.** The command waited for the old process's lock on the data folder, and took that for its end. The kernel drops a dying process's locks as it closes its descriptors, but frees the sockets afterwards, with the TUN devices among them. Reading on showed the other half of the kind: before it closes anything, the kernel frees the process's memory. A killed host that kept its lock for over 2 s was taken for running, so `cluster up --here` exited 0 with no host.

**Fix.** A host waits up to 10 s for its port. Whoever asks who has a data folder, in order to start or stop a host, first lets a process with SIGKILL pending exit.

**Test.** `tests/system/test_restart_after_kill.py` holds the port, and holds a killed process at its exit with `ptrace`. The test that failed in CI is unchanged.

**Wrong guess.** The first thought was that the test should wait for its kills. But the command already meant to allow for this, and an operator types the same two commands.

**A second way to the same message** could not be ruled out from the log. Tests that run side by side drew their ports from the same 9,000, so one could take a port while another's host was down. By a rough count that would spoil one whole run in twenty. The tests' clusters now claim ports of their own, outside that range.

**Cost.** A port that another program really has is reported after 10 s, and not at once.
