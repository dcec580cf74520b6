# A program on an endpoint did not get what a shell would give it

An application runs in [a sandbox](../endpoint-sandbox.md), and `skein exec` passes a command's streams and signals over a connection. Both left out things that programs rely on: mounts, permissions, job control and the caller's environment.

The rule is that a program behaves as it would on the machine itself, apart from [the listed differences](../../docs/applications.md#what-a-program-sees).

## `/sys/fs/cgroup` is empty on an endpoint

**Found by** an independent check run by a model (its `apps` part).

**How it showed.** Runtimes that size themselves by it saw no limit.

**Cause.** An endpoint mounts a new sysfs, without the mounts that were below the old one.

**Fix.** The sandbox keeps every mount that was below `/sys`, and binds each back over the endpoint's own.

**Test.** `test_an_endpoint_sees_the_machines_cgroups` in `tests/system/test_endpoint_oddities.py`.

## A write to /dev/stderr erased what had been printed

**Found by** an independent check run by a model (its `apps` part).

**How it showed** After `echo oops > /dev/stderr`, `NAME.err` held nothing from before. The run was `valid`.

**Cause** An application held the regular file itself, so opening `/dev/stderr` opened that file again, with `O_TRUNC`.

**Fix** It holds pipes, which the sandbox's init copies to the files. Init outlasts a host that is killed or paused, and empties the pipes before it goes.
An application no longer sees a full disk's error, so init keeps what the disk refuses and tries again. What is still unwritten at the end goes into the host's part, and so to its mirrors. Past 16 MiB a stream, the run is `degraded`.

**Test** `tests/system/test_standard_streams.py`.

**Failed tries** At first, all that the disk never took only made the run `degraded`. An older test of a full disk then failed, and rightly: it had been losing `ping`'s output unseen.

**Cost** One more copy of all output, and four more descriptors in init for each application. If init is killed too, what it had not yet been scheduled to copy is lost.

## A program that dropped root could not write its output

**Found by** an independent check run by a model, as a suspicion. A test then showed it.

**How it showed.** In a run of root's, a program that changed to another user was refused by `$SKEIN_OUT`, and by `/dev/stdout`.

**Cause.** The folder, one above it and the output's pipes were root's alone.

**Fix.** In root's runs, `$SKEIN_OUT` is writable by all, and is always reached through a mount that only applications have. The folder above it on the machine still keeps other users out. The pipes may be opened for writing by any process that holds them.

**Test.** `test_a_program_that_drops_root_can_still_write_its_output` in `tests/system/test_endpoint_oddities.py`.

## An early `skein exec` ran before run time 0

**Found by** an independent check run by a model (its `apps` part).

**How it showed.** Its packets were held for over 200 ms, which no column showed, and the run was `valid`.

**Cause.** Hosts agree on the start ahead of time, and took commands from then.

**Fix.** The host holds the command until run time 0.

**Test.** `test_a_command_never_starts_before_the_run_does`.

## `nohup skein exec` lost its command at logout

**Found by** an independent check run by a model (its `operator` part).

**How it showed.** The command got SIGHUP, and died.

**Cause.** `exec` blocks signals to read them from a queue, and a blocked signal is queued even if it is ignored.

**Fix.** An ignored SIGHUP is not passed on. An ignored SIGINT still is: a script's background jobs all ignore it, and programs such as `ping` catch it nonetheless.

**Test.** `test_a_hang_up_is_passed_on_unless_it_is_ignored` in `tests/system/test_exec_edges.py`.

## A command outlived `skein exec` when it had unread input

**Found by** an independent check run by a model (its `apps` part).

**How it showed.** With a large file as its input, no signal reached the command. It went on sending after the client had gone.

**Cause.** Input, signals and the hang-up share one connection, which the host stopped reading while the command's pipe was full.

**Fix.** The host answers each piece of input once it has passed it on, and the client sends at most 16 ahead. The host can hold those, so it always reads the connection.

**Test.** `test_unread_input_holds_up_neither_a_signal_nor_a_hang_up`.

**Cost.** Input moves at 1 MiB for each round trip at most.

## `exec` outlasted its command, and ignored signals

**Found by** an independent check run by a model, its `operator` part.

**How it showed.** `skein exec a -- sh -c 'ping -i 0.004 b & sleep 0.3; exit 7'` did not return, and SIGTERM did nothing. With a ping every 0.2 s it gave 7 at once.

**Cause.** `ExecSession::send_output` ends only after 20 ms with no output, which a talkative child never allows. The supervisor has reaped the command by then, so it passes no signal to its group.

**Fix.** Once the command has exited, its streams are waited on for at most 0.2 s, and read for at most the 1 MiB that a pipe can hold.

**Test.** `test_exec_ends_with_its_command_though_a_child_goes_on_printing` in `tests/system/test_exec_output.py`.

## `skein exec` ignored its caller's environment

**Found by** an independent check run by a model (its `clients` part).

**How it showed.** On one machine, `CODEC=new skein exec home -- printenv CODEC` printed the value that `skein run` had. With another `PATH` in the second terminal, it ran another program of that name.

**Cause.** The request had only `TERM` and `PWD`, which the host laid over the run's environment.

**Fix.** A host on this machine gets the caller's whole environment, and uses it in place of the run's. That is decided for the host that has the endpoint, so another machine still gets only `TERM`.

**Test.** `test_a_command_has_its_callers_environment` in `tests/system/test_exec_edges.py`.

**Cost.** A command no longer has a variable that was set only for `skein run`.

## At a terminal, `exec` ignored a redirected standard error

**Found by** an independent check run by a model, its `operator` part.

**How it showed.** Typed at a terminal, `skein exec a -- sh -c 'echo oops >&2' 2>err.log` printed `oops` and left `err.log` empty. With no terminal the file has it.

**Cause.** `request_for` in `exec.cc` asks for a terminal if standard input and output are one, and `ExecSession` then gives it to all three streams.

**Fix.** If the client's standard error is no terminal, the command's is a pipe of its own.

**Test.** `test_errors_follow_their_redirection_at_a_terminal` in `tests/system/test_exec_output.py`.

## `skein exec` in the background could not be ended

**Found by** an independent check run by a model (its `clients` part).

**How it showed.** `timeout 5 skein exec ...` in a script that ran from a terminal hung for good, and its command went on sending. After `&` it was stopped at once, and `kill %1` did nothing.

**Cause.** It set up and read a terminal whose foreground it was not. The kernel stops a process for that, and SIGTERM was blocked so that it could be passed on.

**Fix.** In the background it asks for no terminal, and reads no input until it is in the foreground.

**Test.** `test_in_the_background_it_goes_on_and_leaves_the_terminal_alone` in `tests/system/test_exec.py`.

**Cost.** A command that began in the background has no terminal even after `fg`.

## `skein exec --run A` ran inside run B

**Found by** an independent check run by a model (its `apps` and `history` parts).

**How it showed.** An endpoint's host died, restarted and took another run with an endpoint of that name. The command ran there and exited with 0.

**Cause.** The request named no run, so the host used the one that it had.

**Fix.** The request names its run, and a host in any other refuses.

**Test.** `test_a_command_for_one_run_never_lands_in_another`.

## `exec` lost a finished command's output when the run ended

**Found by** an independent check run by a model (its `leads` part).

**How it showed** A command wrote 1 MB and exited 0. Its reader was slow, and read only after the run's end. Most of the output was lost, and `exec` exited 1.

**Cause** The client read no faster than its reader, so the output waited in the connection. A local run's hosts are killed at its end, and the reset threw that away.

**Fix** The client always reads, holds the output, and tells the host how much it has written. The host stays within 2 MiB of that while the command runs, and sends all the rest, with the status, as soon as it exits.

**Test** `tests/system/test_exec_output.py`.

## Root could be refused a file in `$SKEIN_OUT`

**Found by** an independent check run by a model (its `edge-fixes` part), as a suspicion. It follows from the kernel's rule, and was not run with that rule on.

**How it showed.** With `fs.protected_regular` set, not even root may open another user's file with `O_CREAT` in a sticky folder that all may write to. So `>>` would fail on a file that a program had made after dropping root.

**Cause.** [In root's runs](#a-program-that-dropped-root-could-not-write-its-output) the folder had the mode 1777.

**Fix.** Its mode is 777. Only the run's applications can reach it.

**Test.** `test_the_output_folder_is_not_one_in_which_the_kernel_protects_files_from_root`.

**Cost.** A program that has dropped root can remove or replace root's files there.

## An endpoint's `/sys` showed the machine's interfaces

**Found by** an independent check run by a model (its `edge-fixes` part).

**How it showed.** As root, where `/sys/devices/virtual/net` is a mount of its own, `/sys/class/net/eth0` on an endpoint had the MTU and counters of the machine's `eth0`.

**Cause.** [The fix for an empty `/sys/fs/cgroup`](#sysfscgroup-is-empty-on-an-endpoint) put back every mount that was below `/sys`.

**Fix.** A mount that is at, above or below either folder of interfaces is left out, whatever its type.

**Test.** `test_an_endpoint_sees_its_own_interfaces_where_the_machines_are_a_mount`.
