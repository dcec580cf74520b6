# A sweep is told, and does not guess

**Problem.** A sweep guessed two things. It imitated the shell to find the files that a command reads, and then judged from their history which were output. It knew
failed probes and totals by lists of English words. Over 30 pages of this journal mend one guess or the other, several of them a fault that the last mend had made.
Two bugs were still open, and neither could be mended that way: [a computed name](bugs/sweeps-guessed-files.md#a-sweep-missed-a-changed-file-whose-name-was-computed) and [words in other languages](bugs/sweeps-guessed-numbers.md#a-sweep-knew-failures-and-totals-only-by-english-words).
Models that tried the product found two more: six runs whose `iperf3 --json` had failed to connect read "6 of 6 runs count", and the page warned in red of iperf3's random `cookie`.

## Which files

| option | why not |
|---|---|
| Read the commands | It cannot see what a program opens, or what `$(...)` gives |
| Trace `open` | It changes programs' timing, and needs ptrace or seccomp |
| inotify on the folder | It cannot tell who opened a file, sees no look for an absent one, and needs a watch for each folder |
| Only what `inputs` lists | The default would be the unsafe one |
| **The scenario's whole folder, and `inputs`** | Chosen |

The first three were reasoned about, not built. The whole folder became possible once each run's writes were its own: every change in it is now the user's or skein's.
skein's are known by its own records, and not by likely names: a result's list of files, a sweep's marker, a store's layout file, a cluster's keys.
`skein sweep ... | tee log` would have spoiled every run, so the files that standard output and error reach, down any pipeline, are skein's too.
`.git` is left out, since editors and prompts rewrite it all day. So are editors' swap, lock and backup files: to open the scenario in vim spoiled every later run, and an edit shows in the edited file anyway. `inputs` brings any of them back.

The price is that an edit to a note or to a plotting script is a change too. So the aim was that a false alarm costs no run.

| on a change during the sweep | cost if no application reads the file |
|---|---|
| Stop, as 0.4.0 did | The rest of the night |
| Take the new files as the standard, and repeat the earlier runs | No end, in a folder that keeps changing |
| **Go on, keep each result with the files that it had, and count only those like the first** | One more command, with `--ignore` |

A run is also left out if a file was written during it and ends up the same, since `git stash` and `git stash pop` fit in a run. 0.4.0 let that pass.
A file that is made and removed again within one run is not seen. Its folder's time would show it, but skein's own outputs change that too.

**A huge folder.** To read all of a home folder would take minutes for each command. So the 20,000 files nearest the top are read, up to 512 MiB, and only once unless their times change.
The rest go by size, mtime and ctime, which errs only towards a false alarm. Each run stores only how it differed from one shared list.

| files in the folder | a sweep of three 100 ms runs | again, with nothing to do | peak memory then | the list |
|---|---|---|---|---|
| 1 | 1.7 s | 0.03 s | 17 MB | 12 kB |
| 10,000 | 2.1 s | 0.12 s | 19 MB | 0.5 MB |
| 100,000 | 4.1 s | 0.49 s | 42 MB | 5 MB |
| 450,000 | 12.0 s | 1.2 s | 132 MB | 23 MB |
| 510,000 | refused in 1.1 s | | | |

These are wall times, once each, with a warm cache, on three cores of a 32-core EPYC guest with a load average near 190. There are two looks a run, at about 3 µs a file.
With `--ignore '*'`, one run in the largest folder took 0.7 s.

**Earlier releases' runs** have notes of named files only. Those are still checked, and the rest of the folder is watched from the first resume on.
Those runs wrote their scratch files and logs into the folder, so to refuse for any newer file would have kept most old sweeps from opening. The first version only named such files, and so let new runs join old ones that had other files.
Now a finished sweep opens with that remark, and one with runs to do is refused. One command with `--ignore` gets past an old log.
My first reader of the old notes followed no link, so a real sweep of 0.4.0 was refused for `sh`. The unit test had used a plain file.

## Which numbers

Only words tell a total or a failure from a sample. So a mean is given unasked only where no row can differ in kind: a number that comes once, or a table that is all numbers.

| choice | why |
|---|---|
| A lone number in JSON Lines, or beside a line of prose, is not "once" | `rtt 13.2` and then `timeout` is one probe of two |
| A number that is in doubt in one run has no mean in any arm | The runs with a clean table are those in which no probe failed |
| A named measure still needs a number in every row, unless `skip` says otherwise | Otherwise naming it would bring back every bug of a skipped failure |
| `skip` also takes a row's label | Without it a table with a total could never be averaged rightly |
| `measures` adds to the means that need no guess | To replace them would make the page's own advice remove figures |
| `measures` is no part of a run's name | Adding the line would repeat the study. Nor were `inputs`, until they [decided what a run is given](scratch-files-of-a-sweep.md#a-real-copy-in-place-of-the-overlays) |
| `error` that is null, false, 0, `""` or `[]` is no failure | Many programs always write the key |
| A text in JSON is a label, whatever it starts with | That was the `cookie` |

A total with no words at all, in a table of numbers, is still averaged. So is a labelled one that the user names without `skip`; the page quotes the last label beside the line that it offers.

The rule for `error` at once failed a run of the transports example: behind 300 ms of queue, iperf3 had not finished within the 1.5 s left to it, and wrote `interrupt`. 0.4.0 had counted such reports.
To leave those runs out would drop the slowest, so the example now leaves 3.5 s, and its test runs 5 s for the same 1 s download.

Processor time for a whole command over one file of 30 MB, on the same machine, once each:

| file | 0.4.0 | now | with one entry in `measures` | peak memory |
|---|---|---|---|---|
| CSV, three columns | 1.2 s | 0.9 s | 1.3 s | 45 to 76 MB |
| JSON Lines | 2.2 s | 0.7 s | 0.9 s | 75 MB |
| One JSON list | 1.4 s | 0.8 s | 1.1 s | 432 MB |
| Text | 0.8 s | 0.9 s | 1.3 s | 46 MB |

One JSON value takes 14 times its size, which is why a named file may have only 128 MiB.
Five small files were also rewritten in 166 ways that spreadsheets and people use. None gave a wrong mean. Three were turned down needlessly, and are mended: a named column below a title of two cells, a column that is all blank, and a total that got no line to add.

## What a second look found

A model that had not written the code ran studies with iperf3, irtt and ping, and tried new files. Each of these has a test that failed first.

| sample | what happened | now |
|---|---|---|
| `10`, a blank line, `30`, as `echo $(probe)` leaves. Also `,` or `#1,10` in a table | A mean of the rest, in most cases with no note | The row lacks its number |
| `took 1:30`, `rtt 10ms 30ms` | 30, under the name `took 1` or `rtt 10ms` | No number |
| `{"error": {}}`, which is how Go and JavaScript write an error | The run counted | It fails |
| Python's `NaN` in JSON | The file was left out, and its `error` with it | A missing value |
| A table whose only row is labelled `total` | Refused, by the list of words that scenarios' tables use | A total needs a row above it |
| A user's file in another sweep's folder, such as parameters fitted to a pilot | Not watched | Only the sweep's own folder is left out whole |
| `--ignore ./conf` | `lib/conf` went unwatched too | A path is a path |
| `iperf3 --server --json` | Every run failed, with no way out shown | The reason has the line to add |

To watch the user's files in the sweep's own folder too was weighed and dropped: that is where figures are saved.
`> log`, `| tee`, `>(tee)`, two sweeps side by side, and `inputs` that vary by arm all worked. A log that `script` writes needs `--ignore`, since it is behind a terminal.

The folder grew by about 500 lines, where 1,700 were expected to go. The shell imitation and the word lists did go. What took their place is the lister, its stored notes, the reader of earlier releases' notes and `measures`.
Only the old notes' reader (120 lines) could be spared, and times alone would miss a changed program on `PATH` and a run that 0.4.0 had found spoiled. So it stays.

## Tests

`tests/unit/tools/sweep/input_watch_test.cc` and `measures_test.cc`, and `tests/system/test_sweep_inputs.py` and `test_sweep_measures.py`.
Every kind of file in the old tests that had to give no mean still must. Those that had a mean by a guess now get it from the line that the page offers.
The tests of each way to name a file went, since no name is read. So did those that told a run's output from its input, since a run's writes stay its own.
