# A build in minutes, and a CI of a quarter of an hour

**Problem.** A user's first build took 45 processor minutes, and CI took 45 minutes on 32 cores. CI had also refused three of five commits, each for one test that failed now and then.

## The build

Nearly all of a file's time went to the libraries' headers and their templates, again for each of about 500 files. Processor time for `scripts/build`, on EPYC guests:

| | minutes | |
|---|---|---|
| File by file, at `-O3` | 44.8 | 32 jobs on an idle machine. A busy one that ran fewer at once took 35 |
| A folder as one unit | 14.4 | A prototype |
| With `-O1` for control code, and two precompiled headers | 11.3 | 32 jobs on an idle machine, and 49 s in all. 9.2 on the busy one |
| With GCC's garbage collection put off, and the source grown to that of 0.4.1 | 11.8 | As above. The kernel's share rose from 0.6 to 1.1, which took back some of the gain below. The aim of 10 is missed |

For the largest unit, `tools/client`, these were single runs on busy cores:

| options | seconds |
|---|---|
| `-O1` | 38.8 |
| And `--param ggc-min-heapsize=2097152` | 29.8, with 1.8 GB in place of 1.4 |
| `-Og` | 30.7, for much slower code |
| `-O0` | 33.9 |
| `-Os` | 40.9 |
| `-fno-inline` | 51.2 |
| `-fsyntax-only` | 15.2 |

**Wrong guess:** that `-O0` would be far quicker. It emits every instance of every template, and assembling those costs what the optimiser did.

Of several copies of an inline function the linker keeps the first, so the program names the `-O3` folders' objects before the others. The engine is no slower. In M packets a second offline on 16 cores, four runs in turns, with equal digests:

| | file by file | now |
|---|---|---|
| Halyard at scale 3 | 55.1 to 58.6 | 55.8 to 59.4 |
| Mainsail at scale 0.2 | 58.4 to 62.7 | 58.9 to 64.0 |
| True link rates, two hops a packet | 127 to 143 | 140 to 142 |

One unit hides a file's missing includes and confuses `-Wshadow`, so lint checks each file's syntax by itself. The tests' builds keep the garbage collector, since CI runs several at once. Jobs are limited to one for each 3 GiB.

## Where CI's time went

1,350 system tests took 7,400 s in all, and used 5,100 s of processor time: 0.7 of a core each. Eight ran at once, and each skein planned for 32 cores. Half of the tests take under 3 s, and together a ninth of the time.

| considered | |
|---|---|
| Two cores of its own for each test | 16 at once, mostly idle |
| 32 at once, on any core | Every run plans for the whole machine, and all pin to the same cores |
| Pack tests by their measured processor time | A test's daemons escape `getrusage`, and bursts defeat a mean |
| **A test owns one, two or four cores by its mark, and sees four** | Neighbours borrow what it leaves idle, and none has the same lowest core |

The sanitizers' unit tests are the largest part: about 150 processor minutes under TSan and 55 under ASan, against 17 without. **Wrong guesses:** that this was threads spinning while they waited, and that `-O2` would help. One core took the same processor time as four, and `-O2` saved 4%.
Half of it is link state that is built seconds ahead of runs of 600 ms, and a third is the reference model. So those tests, which need no clock, run at the lowest priority beside the system tests.

That link state was for the longest queue that the scenario allows, up to a minute. Offline, links past the run's end are now built only when a packet asks. For three of the slowest seeds under TSan, building fell from 93 s to 18, and all the work from 145 s to 80. A seed with short queues gained nothing.
The rest is spread thin: 15% windows, 14% the reference model, 12% the scripted edge and 8% making engines.

| TSan, two seeds on one core | seconds |
|---|---|
| GCC 12, `-O1` | 24.4 |
| Clang 14, `-O1` | 17.5 |
| **Clang 14, `-O2`** | 14.7 |

The build with ASan and UBSan takes 2.6 times as long as TSan's, and the system tests wait for it. One unit took 56 s, 49 with less garbage collection, 43 with calls in place of inline checks, 42 at `-Og` and 27 at `-O0`. None is used yet, since what they cost the tests was not measured.

Lint takes about 35 processor minutes for clang-tidy and 22 for each file's syntax. Precompiled headers saved 4% of the second, and huge pages for `malloc` 4% of the first, so neither is used.

ccache serves any checkout once its path is out of the options: only one object of the tests has it. Lint marks a unit as clean by a digest of all that it includes.

## Times

On 32 cores of an EPYC guest, from a fresh clone:

| | caches | minutes |
|---|---|---|
| Release 0.4.0 | None | 45 |
| Leased cores, and stages side by side | Empty | 18.7. Three builds and their unit tests 6.3, system tests 6.9, the rest of TSan's seeds 3.6, tests that need idle cores 1.9 |
| The same, with a seeded test for each core in place of each two | Nearly empty | 22.0 |

**Wrong guess:** that `nice -n 19` keeps the seeded tests out of the way. A hundred such threads outweighed a build at nice 10, and ASan's took 460 s in place of 379. TSan's three longest, which need 160 s alone, took 887 s of the 900 that a test is allowed. So there is one for each two cores again, and only a hang reaches their limit, now an hour.
The aim of 15 minutes needs TSan's tests to do less work.

## The quick tests on two cores

On two cores that other work shared, with no cache, the build took 14.5 minutes, the unit tests 1.8 and the first seeds 3.4. The quick system tests had done 55% in 4.7 minutes when the run was stopped. That points to about 29 minutes in all, and a whole run on two idle cores is still to be timed.

## Unsteady tests

| test | cause | cure |
|---|---|---|
| A sweep waits for hosts that start nothing | The disk did not stay full. A host frees 5 to 9 pages as a run ends, and when the disk was filled late in the first run, the second could start in them | Each file gets a second name, so removing it frees nothing. The disk then stayed full for 12 moments of filling, where it had for 2 |
| A host is lost at a move | [A rehearsal had left the slowed host no satellites](a-slow-machine.md#hosts-on-the-same-cores) | Hosts on the same cores are not blamed for stalls |
| Four hundred endpoints reach each other | Under a load of 150, only 348 of 800 packets were delivered when the run's 8 s were over. Probably the other programs had not yet had a core | It waits for every answer, and then stops the run |
| A user on Debian's kernel | Under that load, the emulated guest's only host answered nothing for 7 s as its run was set up, and the client gave up | None yet. The client should outwait its own hosts there, as it does during a run |
| A live change sets a cell's discipline | It stopped the run, whose replay then compares no digest. So it passed only when the run was `late` | The run ends by itself, and the digests must agree |
| `check` foresees a fast sky's memory | That sky needed 197 MB, and the test asks for a case of over 200 | More terminals, and the same limits |
