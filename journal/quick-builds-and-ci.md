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

## A second try at 15 minutes

By 0.5.1 CI took 24 to 27 minutes again. The system tests had doubled to 2,600, and had been given the machine to themselves.
**The aim is still missed.** The changes below should save 2 to 4 minutes. That is an estimate: they were measured in pieces, on a Xeon guest at a load of 60 to 300.

These processor times are from a cold run on that busy machine. They are perhaps half as high again as on an idle one.

| work | processor minutes | |
|---|---|---|
| The plain build | 22 | With some hits in ccache |
| TSan's build | 54 | |
| ASan's build | Over 127 | Stopped with nine tenths of its steps done |
| The build on Debian 13 | 31 | Never cached |
| Lint | Over 63 | Stopped too |
| TSan's unit tests | 32 | |
| TSan's seeds | About 190 | From a sample: 26 s for each of the oracle's 440 tests |
| The plain seeds | 48 | Half of it is probably polling, as below |
| System tests | Leases of about 300 | 31 or 32 cores were leased until the last 10 s. skein's own processes used about half of a core for each test |

Even at two thirds of these figures, what comes before the system tests fills 32 cores for over 10 minutes, and the system tests take 10 more.
So no order of the stages gives 15 minutes unless work runs beside the tests that use the clock.

| change | gains by itself |
|---|---|
| The plain build and its unit tests run beside the other builds | They had the machine for 124 s, and used about a third of it. So about 80 s |
| Only parallel work has the lowest priority | All of lint and of the Debian step had it. Behind the builds, lint had used 94 s of processor time in its first 9 minutes, on formatters, and the Debian step was still installing packages. Both began their real work late. The gain on an idle machine is not measured |
| The tests that need idle cores have a process for every four cores, and the largest come last | With 32 processes they raced for cores in any order, and the two that own the machine emptied it twice. An estimated 20 s |
| One boot of QEMU for four tests | Three boots, each 20 s of four leased cores: 8 s of CI |
| A login that hangs is given up under `faketime` | 62 s became 7: 2 s of CI. The program has no switch, and its real limit is still the one tested |
| One call of `dpkg-query` | 2.3 s became 0.1, at the start of six steps in a row |

**Wrong guess:** that time-outs which tests sit out are a large part. A core for a minute is 2 s of CI. All of `DiskWatch::kPatience` is 20 s in each of five tests, or 6 s of CI.
Shortening it would change the timing of fault tests, and need a switch in the program, so it stays. Runs of a fixed length are as small, one by one, and stay too.

| not taken | would gain | why not |
|---|---|---|
| Seeds at idle priority beside the system tests | Up to 5 minutes | `nice` does not protect the tests. Each command has a session of its own, and Linux shares a core by sessions first. skein also counts such work when it asks how busy its cores are. It needs many whole runs on a quiet machine to show that it is harmless. One run beside a load of 60 to 100 did have no failure of timing |
| A mark for system tests with no clock, to run them beside the builds | About a minute | 934 sampled tests with no real-time run took 2,600 s and used 1,300. Their hosts still have time-outs of 2 s |
| No `_GLIBCXX_ASSERTIONS` under TSan | 3 to 7% of three samples | Too little for a check. The guess was 20% |
| A timer slack of 500 µs for the seeds | 3% under TSan | Workers set their own |
| Each seeded test on one core | 9 to 25% plain, 11% under TSan | Its threads would no longer run at the same time |
| The plain model without TSan's checks | Up to 12% of TSan's seeds | The linker could keep its unchecked copy of an inline function for the engine |
| Making the oracle's engines once, where they move | 1% | |
| Clang for ASan | 66 s for one unit, against about 105 | Its UBSan has other checks, so every test must first be run under it |
| Less garbage collection in ASan's build | 91 s for that unit | 1.9 GB in place of 1.2, with six steps compiling at once |
| Only the best instruction set in `DenseOracle` under TSan | Over half of three tests, one of which takes 355 s | The test means to do that, but asks for `__SANITIZE_THREAD__`, which Clang 14 does not define. Mending that takes comparisons out of CI |

**A starved seed wastes its share.** Twelve of the oracle's tests on four cores took 21 to 28 s of processor time, and 49 s behind busy processes of higher priority.
Threads that wait for a starved one go on polling. That would eat into any gain from running seeds beside the system tests.

## A third try

A cold run on 32 idle cores took 1,764 s.

| stage | seconds | what bounds it |
|---|---|---|
| Builds, lint, unit tests and seeds | About 930 | Processor time, by the figures above |
| System tests | 559 | Their leases. They used 8,721 s of processor time, or half of the machine |
| Tests that need idle cores | 220 | Their leases make 105 s. Two of them own the whole machine |
| The demo and the open bugs | About 30 | |

**The aim of 900 s is missed again.** Two changes should save about two minutes. That is an estimate from the pieces below, which were measured at a load of 60 to 160. No whole run was made.

**Clang builds for ASan too.** Its whole build took 64 processor minutes, against over 127 for GCC's in the second try. Unit by unit, in seconds of processor time:

| unit | GCC `-O1` | Clang `-O1` | GCC `-O0` | its tests take, in the same order |
|---|---|---|---|---|
| `scenario_test` | 261 | 115 | 104 | 30, 31, 57 |
| `topology_test` | 105 | 49 | 50 | 8, 8, 10 |
| `routing_test` | 86 | 47 | 45 | 37, 28, 79 |
| `orbit_test` | 69 | 38 | 32 | 14, 9, 16 |
| The library `base` | 84 | 55 | | |

Every unit test was run under it, and the first seed of each seeded test, and the run on two hosts. It has GCC's checks, and two more that are turned off. One of those, `float-cast-overflow`, stopped in `Waits::while_behind` when a mutated record had a wait of 292 years. That now counts in whole numbers, and its own tests pass with the check. The check stays off, since the other unit tests have not been run with it.

**`DenseOracle` sees Clang's TSan,** and runs only the best instruction set there, as it meant to. The other two builds still compare every set. Its gain was not measured again.

| not taken | measured | why not |
|---|---|---|
| `-O0` for the tests' own code under ASan | As above | It builds no sooner than Clang, and tests take up to twice as long |
| Sleeps of 250 µs in place of 20 for seeds that wait | Plain: 52 s became 41, in twice the wall time. TSan: 117 s became 111, and 120 with 1 ms | **Wrong guess:** that polling is a large part of TSan's seeds. A first sample of six starved plain tests had gone from 15 s to 8.5 |
| Shorter runs in QEMU | Its 261 s are one boot and four scripts on a slowed clock. They own four cores, so they are 33 s of CI | A run that ends with its receiver would not show a datagram too many |
| A shorter queue in `test_slow_disk` | 14 s of CI | It is a fault test's load |
| Seeds beside the system tests | At a load of 75, five of six fault runs on five hosts were over 0.7 s late, and three failed | CI must be sure before it is quick |

**What stands in the way.** The stages after the first take 800 s, and cannot share the machine. So 900 s needs the first stage on a second machine, or far fewer seeds under TSan. A profile of two of those seeds is flat: over two fifths is TSan's checks of single reads and writes.

## A fourth try

With every build and lint's marks cached, a run on 32 idle cores took 1,586 s.

| stage | seconds | processor seconds | what bounds it |
|---|---|---|---|
| Unit tests and seeds | 717 | 22,000 | Processor time: 96% of the machine. TSan's seeds are 10,600, ASan's 6,500 and the plain ones 2,300 |
| System tests | 609 | 11,200 | Their leases, which by `durations.txt` come to 20,100 s, or 628 s of the machine |
| Tests that need idle cores | 230 | 970 | 162 s of pytest, of which leases explain about 130. Another 50 s passed outside its own count, probably in removing an earlier run's files |
| The demo | 28 | 50 | Its run of 20 s |

Cold builds and lint add 12,000 to 19,000 s of processor time. So even a perfect packing of all the work takes 18 minutes warm and over 24 cold. **15 minutes needs less testing or more cores, and the aim is missed again.**
These changes should save about 50 s, by the figures above. No whole run timed them.

| change | gains by itself |
|---|---|
| `durations.txt` has that run's slowest tests | Four of the six longest that need idle cores were missing or noted as 8 s, so they began late. About 30 s |
| The demo runs on half of the cores, and the sanitizers' runs on two hosts on the other half | 17 s |

The rest was looked at on a machine with a load of 40 to 100, where one trial differs from the next by 15%. Seeds were timed as eight tests at once on six cores, in seconds of processor time.

| not taken | measured | why not |
|---|---|---|
| A seed's `sched_yield` sleeps for 0.1, 0.5 or 2 ms | TSan: 96, 88 and 92, against 106 and 92. With every sleep at least 0.3 ms too, 82. Plain: 14, against 18 | Within the noise under TSan. The plain build is where threads should meet closely |
| Short stack traces for ASan's allocations | 48 and 55, against 48 and 63 | Its profile is flat: 2.3% is stack traces |
| A cheaper start of a run | An empty offline run takes 0.36 s. In a sample of 46 system tests, OpenSSL was 13% of the processor time and Python 16% | The stage is bound by leases, and leaves 43% of the machine idle |
| Less set-up in QEMU, and a shorter queue on the slow disk | 210 s of four cores, and 230 s of two: 26 and 14 s of CI | They start first and end early, so they are on no critical path. The third try says why they stay |

## A fifth look

A warm run took 1,599 s beside other builds: 762 for the seeds, 672 for the system tests and 141 for those that need idle cores. **The aim is missed again,** for the fourth try's reasons.

Only `durations.txt` changed. It lacked the tests of sweeps under faults, of a lead, of slack and of a sample, so tests of up to 45 s could start among the last. That may save 30 s. No whole run had timed it when this was written.

| not taken | measured | why not |
|---|---|---|
| Cheaper seeds | Two seeds on busy cores. Under TSan, its own functions took over 60% and the kernel 17%. Under ASan the kernel took 29%, mostly to switch threads, and no function of skein's over 1.1% | Nothing is left that does not check less |
| Shorter waits in the longest tests | After QEMU and the slow disk, none takes over 64 s, which is 2 to 4 s of CI | They sit out the product's real time-outs, and a switch for those would leave them untested |
| Removing an earlier run's files beside the builds | The tests that need idle cores took 52 s outside pytest's count in one run, and 3 s in the next | It gains nothing on a fresh machine |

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
