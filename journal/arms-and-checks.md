# Arms, checks and a run's end

## The problem

A study that compares three designs, each with several settings, is no grid. It took three sweeps and a script to pair them. A scenario could not fail a CI job for a measure, a program that judged the run at its end was ignored, and a download had to guess its `duration`.

## Arms

| option | for | against |
|---|---|---|
| A file for each arm | Nothing new to learn | The files drift apart, which spoils the pairing |
| Each arm is a table that lies over the scenario, as a preset lies under it | Reads like the scenario | Lists are joined, so one endpoint's key cannot be changed |
| `set`, whose leaves are each a `--set` (chosen) | Entries by name, variables and the keys that replace each other all work already | A mistake is shown as a `--set`, after the arm's name, with no line number |

To the rest of the sweep, arms are one more axis, named `arm`, so pairing and the tables needed no change. A run is named by its resolved scenario, so renaming an arm repeats no run.

| | 10 arms | 200 arms | 1,000 arms |
|---|---|---|---|
| `skein check` | 0.03 s | | 4.7 s |
| A sweep of tiny offline runs, with 2 seeds and 10 checks, on three cores | 2.1 s | 42 s | |
| The same command again | 0.07 s | 0.9 s | |

Each arm parses the whole file, so the cost grows with the square of their number. It stays below that of the shortest runs up to the limit of 1,000.

## Checks

A check names a measure as `sweep-values.csv` does, with `min` or `max`. An expression such as `"p95 < 80 ms"` would have needed a language, and applications' names may hold any character.
`skein run` judges with the sweep's code, as one arm of one run. That added nothing visible with 3,000 packets, and [about 1 µs a packet](studies-that-finish.md#where-the-errors-are-counted) of processor time with 3 million.

A test that passes by mistake is worse than none, so:

- A missing number fails. `subject` was at first to be optional, and mean every subject that has the measure. One application with a damaged file would then have passed unseen.
- A pair that sent nothing has no number. It first had a throughput of 0, as it does in the means, so a `max` passed with `--offline`, or for the wrong pair. The price is that a check cannot demand silence.
- A check fails if a run that it covers does not count. At first such runs were only left out, so a mean passed on the seeds that were left. `skein run` even exited 0 after Ctrl-C, or after an application's file had reported an error.
- A sweep fails a difference that no arm can judge. It first gave a warning and status 0.
- A bare limit is refused for a measure that has a unit. Elsewhere in a scenario `0.01` is 1%, and in the tables it is 0.01%.
- A wrong endpoint, application or built-in measure is refused before any run. The code that measures and the code that refuses share one list of names.

Status 8 takes only the place of 0, since a late or degraded run says little about its checks.

## A status at the end

A non-zero status after SIGINT is normal, so it cannot count by default. Counting it on request was not enough: the application's shell also gets SIGINT, and dies of it whatever its child returns.
With `trap 'exit $?' INT`, the command `measure; judge` would pass without judging. With `trap : INT` the shell goes on to the next command. An endless loop is then killed after the grace, and fails where the user sees it.

That trap made a status of 0 too easy. `ping -c 1000` and `sleep 99; echo done` both give 0 when they are interrupted, so an awaited application that ran out of time passed. So did a shell that had left a process to be killed. Both now fail, with a `cause`.

## Ending with an application

| option | against |
|---|---|
| The client watches, and sends a stop | A cluster's run outlives its client, and a sweep takes such a stop for an unfinished run |
| The application's host stops the run | It cannot wait for several applications on different hosts |
| Hosts record such an exit at once, as they do a failure (chosen) | A little later |

Each host's progress report already carries the exits that it has recorded. Whichever host first knows of them all makes an ordinary stop, with the new reason `app_ended`. So there is no new message, an exit is remembered if its host is lost afterwards, and the replay ends where the run did.

The launcher looks every 200 ms, and hosts report every 100 ms. On three hosts the stop came 107 to 223 ms after the last exit with 2 applications (five runs), 243 ms with 300, and 186 ms with 1,000. Looking more often would cost every run, and change no measure of the application that ended.
