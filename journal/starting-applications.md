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

## What a start costs

Each of 1,000 applications ran one command at the same `start`. The runs had four cores, which other work shared, so the figures are rough.

| | runs | command | the median began | the last |
|---|---|---|---|---|
| 0.4.0 | 1 | `date` | 1,385 ms late | 2,892 ms |
| With the gate | 6 | `date` | 523 to 779 ms | 1,137 to 1,491 ms |
| And with mount namespaces kept | 4 | `date` | 331 to 406 ms | 667 to 816 ms |
| The same | 1 | `:` | 82 ms | 157 ms |

The last row is as the result recorded it, and the others are by `date`. The recorded time is the shell's: the last `date` ran 4 to 150 ms after it. Preparing took 2 to 3 s before the run.

**Wrong guess.** A profile of skein's own processes put nearly all of a start in `date`, so I took the removal of an application's mount namespace to be free. But such a profile ends before a process gives up its namespaces.
One of the whole cores showed them half idle, and 0.8 ms of each application in removing its mounts, much of it under a lock of the whole machine. More cores would not have helped. Init now keeps those namespaces until the sandbox ends, which then pays that cost.

What is left for each is 1.0 ms of a core in `date`, 0.4 ms in its shell and 0.05 ms in skein. So the aim of 50 ms for 1,000 such programs needs about 30 idle cores.

On a quiet guest with 32 AMD EPYC cores, `bench/many_starts.py build/skein 10:1000 --command date` gave these, in three runs each:

| | command | the median began | the last |
|---|---|---|---|
| Before [the work on many endpoints](many-endpoints.md) | `date` | 32, 27 and 96 ms late | 72, 87 and 168 ms |
| After its first step | `date` | 27, 31 and 29 ms | 58, 59 and 63 ms |
| The same | `:` | 12, 8 and 12 ms | 22, 16 and 24 ms |

So with `date` the aim is missed by about 10 ms. With no program to load, opening the gates and the shells' own work take 16 to 24 ms, and the rest comes with `date`.
One pipe for all that share a `start` would open their gates with one call, but would not make `date` cheaper. It was not built.

Mainsail's 380 applications start a few milliseconds apart. At `--scale 0.01` on the same cores, with `--cores` taking three, the median began 64 ms late and the last 178 ms.

**Wrong guess.** That tearing down the mount namespaces of applications which end at once would hold up the rest. In the profile all of the shell's work was a quarter of `date`'s.

## An independent check

A model ran about 30 shell commands under 0.4.0 and under the gate. Traps, aliases, here-documents, `set -e`, `exec`, `$0` and the environment were the same. Three things differ:
the shell's errors name `eval`, a command that begins with `-` is no longer taken for the shell's option, and `pkill -f` no longer finds an application's shell by its command.
Running `exec sh -c` after the gate would undo all three, but loads a second shell after `start`. It was not built.

| applications | cores | the median began | the last |
|---|---|---|---|
| 42 of Python, at one `start` | 2 | 36 ms late | 87 ms |
| 3,000 of `echo`, 2 ms apart | 4 | 0.2 ms | 7.6 ms |

Mainsail at `--scale 0.01` without `--cores` was `late` on four cores, where the engine fell behind while it waited for link state. With eight busy loops on those cores it was `degraded`:
the packet ring overflowed during the stall, and lost 2,690 frames, so that verdict is right. The last application began 174 and 252 ms late.

## Open files

A host with too low a limit made every endpoint, which took 46 s for 4,000, and then failed with "Too many open files". It now counts first: [what each endpoint and application needs](many-endpoints.md#open-files), and 128 for the rest.
That assumes that all applications are alive at once, as they now are before the run.

**Tests.** `tests/system/test_app_starts.py`. The test of a host that runs out of descriptors in mid-run now sets a low `ulimit -u`, so that applications are still prepared during its run.
