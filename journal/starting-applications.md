# Starting applications on time

**Problem.** An independent check run by a model gave 1,000 applications one `start`. The last began 5.5 s late, under `valid`, and the result did not say when any had begun.
Each was forked only once its time had come, and then copied a mount namespace with a mount for each entry of `/etc`.

**Choice.** Each application's shell is started before the run, and waits at a gate: a socket on which it writes a line, reads one, and writes another. The kernel dates the last line, so the time is right however late the host reads it.
The result has each lateness, and one over 250 ms makes the run `late`. So does an application that had waited that long past its `start` when the run stopped.

| considered | |
|---|---|
| Wait just before `exec` of the shell | Loading the shell would still come after `start`, and the time would be taken two programs before the user's |
| A gate in front of the command, on the shell's command line | `pkill -f server.py` from one application would kill another that had yet to begin |
| **A gate, with the command in the environment** | The shell runs it with `eval`, which its own error messages now name |
| Open only a few gates at a time | It would keep the kernel's run queues short, but each batch would wait behind programs that are busy |
| Prepare every application | Waiting shells could use up `ulimit -u`. They get a quarter of it, and the rest are prepared as those begin |

Only the third was built.

## What is left is the program

Each of 1,000 applications ran one command at the same `start`. The run had four cores, on a machine that was so busy with other work that it got about one core's worth of them.

| | command | the median began | the last | verdict |
|---|---|---|---|---|
| 0.4.0, one run | `date` | 1,385 ms late, by `date` | 2,892 ms | `valid` |
| With the gate, three runs | `date` | 523 to 695 ms, by `date` | 1,137 to 1,491 ms | `late` |
| The same runs | | 385 to 658 ms, as recorded | 1,115 to 1,410 ms | |
| With the gate, three runs | `exec sleep 9` | 239 to 333 ms, as recorded | 495 to 684 ms | `late` |

Preparing them took 2 to 3 s before the run. In a profile of the starts, each cost 0.88 ms of a core in `date`, 0.25 ms in its shell, and 0.05 ms in skein's launcher and init.
So the aim of 50 ms for 1,000 such programs needs about 24 idle cores. That has not been measured. The recorded time is the shell's, and under such a load the program ran up to 150 ms later.

Mainsail's 380 applications start a few milliseconds apart. At `--scale 0.01` on the same cores, with `--cores` taking three, the median began 64 ms late and the last 178 ms.

**Wrong guess.** That tearing down the mount namespaces of applications which end at once would hold up the rest. In the profile all of the shell's work was a quarter of `date`'s.

## Open files

A host with too low a limit made every endpoint, which took 46 s for 4,000, and then failed with "Too many open files". It now counts first: four for each endpoint and two for each application in the host, two and five in the sandbox's init, and 128 for the rest.
That assumes that all applications are alive at once, as they now are before the run.

**Tests.** `tests/system/test_app_starts.py`. The test of a host that runs out of descriptors in mid-run now sets a low `ulimit -u`, so that applications are still prepared during its run.
