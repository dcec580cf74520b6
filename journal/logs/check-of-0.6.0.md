# Checking release 0.6.0 from outside

**Problem.** As for [0.5.0](check-of-0.5.0.md): a user starts from a clone or a package, with stores and scripts of their own, and CI does not. The manual had also just lost a quarter of its words.
A model that wrote none of the code tried these, on a 32-core guest whose load was mostly 60 to 140. Most real-time runs were `late`, so this page says nothing of keeping time.

## Stores of earlier releases

Releases from 0.4.0 on, except 0.5.0, ran those of 30 new scenarios that they accept, on one host or two. The scenarios cover places, traces, tracks, outages, managed queues, cells, users, rain, routes, a controller, several links, NAT and programs in orbit. 24d73943 also ran seven with a sample, a lead or slack.
Each made two sweeps, and two runs on a cluster: one with a live event, and one that lost a host. The inputs were then deleted. To save time, the four oldest of these were built with `-Og`. For the other releases, the samples in `tests/data` stood in.

Commit 4d18b7ad, or the one before that fix, listed, fetched, reported, explained and replayed every result. Commit 86b412f9 did most of that again, with the same outcome.

| release | results | files with the same values | packets explained | replays that differ |
|---|---|---|---|---|
| 0.1.0, 9bb883b | 6 | 70 of 70 | 20 | All are refused with the cause. That release had no replay |
| 0.2.0, f811ea2 | 6 | 90 of 90 | 27 | 1, in loose order |
| 0.3.0, b367377 | 5 | 99 of 99 | 24 | 0 |
| 0.3.1, d84b045 | 4 | 92 of 92 | 24 | 0 |
| 0.4.0, 47f0170 | 32 | 598 of 598 | 136 | 21, with random draws |
| 0.4.1, 17816e80 | 32 | 598 of 598 | 128 | 21, likewise |
| 0.5.0, f127570a | 3, one of them a second revision | 80 of 80 | 12 | 0 |
| 0.5.1, 7c64d223 | 30 | 591 of 591 | 114 | 2, with background users |
| 0.5.1, 695474c7 | 31 | 610 of 610 | 118 | 2, likewise |
| 0.5.1, 60c2cf0a | 32 | 628 of 628 | 130 | 1, the sample in loose order |
| 0.6.0, 24d73943 | 38 | 770 of 770 | 132 | 1 of the 5 new runs with a lead |

- Several runs lost a host too early for their replay to judge any packet. The second cluster run of 7c64d223 failed under that release, and left no result to compare.
- Each sweep resumed. Its two old runs moved to `runs/attempts/` and were done again, as the changelog says. No sweep of 0.1.0 to 0.3.1 or of 0.5.0 was tried.
- **A wrong guess.** At first nearly every replay of 0.4.0 and 0.4.1 differed, which looked like a new fault. Those scenarios all used the policy `spread`, whose draws 0.5.1 changed. 60c2cf0a's replays of them equal today's, and so do its replays of the runs with users. In a second set under `highest`, only the five with other random draws differed.

### Two builds are called 0.6.0

24d73943 has this release's version, and another rule for hot buckets. One of its runs with a lead replayed with 8 of 227 packets changed, by up to 1.4 ms.
`replay` names both releases when they differ, but it compared only versions. So it said "the run says that it was exact", of a run that was never called exact, and gave no cause.
A sweep compared only versions too. It did the old runs again because their scenario's format had changed, so with a stated `format` it would have mixed the two models.

| option | verdict |
|---|---|
| A new version number | It would also do, but leaves the next two builds that share one as they were |
| Record the commit in results | Old results lack it, and every rebuild would repeat a sweep |
| Tell an earlier build by its part format | Chosen: `release_of`. Results have it already, and it differs here |

Both tests failed first. The changelog now has that build's changed answers.

## The examples and manual of 60c2cf0a

Its examples ran unchanged, with its Python package. Halyard and Mainsail ran at scale 0.002, and the transports' study, steering and the video call in short forms. The container had a root that held only BusyBox. The whole shell and the call with neighbours were only checked.
So did its manual's commands and Python, but for those that need other machines, podman, a dish or changes to the system. No option of a command is gone from its help but `--sync`, and no key from the JSON of six commands.

Its 41 pieces of scenarios were each completed and checked by both releases. Both accept 29, and both refuse 11 that need files or more context.

| no longer works | upgrade step | what users gain |
|---|---|---|
| `trace = "drive.csv"`, a table that ends before the run | Add `trace_end` | A trace that is too short is no longer held silently |
| `--sync loose` | Leave it out | No packet's fate depends on a stall |

- The transports' study drew no figure, since all its runs were `late`. It said so.
- `orbit/cache.toml` starts 67 Python programs at once. On two busy cores it stopped 5 s behind in three tries of six, and under 60c2cf0a in two of five. On 16 it gave the manual's figures to 1 ms. Its plotting script answers a run with no fetches with a traceback.

## A fresh clone

| command | commit | took | gave |
|---|---|---|---|
| `scripts/build` | eb4582ac | 26 processor minutes | |
| `scripts/demo`, on two cores | eb4582ac | 23 s | `late`, with 100 of 100 pings, 18.4 Mbit/s and its report |
| `scripts/package` | 0ab6ceeb | 26 processor minutes | Both packages |

The manual gave 12 processor minutes for a build. These shared their cores with much other work, so the two figures do not show how much the build has grown.

`scripts/test` was not run to its end: its build got too little of the machine.

## The packages

They were made at eb4582ac, and again at 0ab6ceeb, which has applications from images. The Debian package went into a minimal Debian 12 root without what it recommends, and the second brought libarchive with it. The wheel went into new environments, with Debian's pandas.

Both times, as root and as a new user, `doctor` passed, the demo ran on three hosts, and a Python sweep of four runs gave its tables and an identical replay. With the second, `ping` also ran from an image.
Three demos had 100 of 100 pings. The fourth had 98: it ran as the ordinary user, who cannot raise its priority, on cores that other work had filled.

All 476 links of the installed manual's 33 pages resolve.

## The shorter manual

The user's pages at 1e97ee6a were read beside the new ones, and beside what had moved to the pages in `src/`, which the package does not ship. Most of what moved is refusals, whose messages give the remedy, and those stay there. The architecture and performance pages were not compared.

| kind | put back or mended |
|---|---|
| Made false or misleading | A managed queue seemed to apply to synthetic terminals' own links. A sweep's copy seemed to stop at 256 MiB, where the sweep is refused. `outage_max` had the default 0. A sweep seemed to read no number within a list |
| Nowhere | The range of a lead. That a cluster does not have your programs, and refuses another version. That `cluster down` stops hosts of another version, and `up` restarts only its own. That `--cores` is split between hosts. L4S's threshold. That a server's link has no rate limit. `runs/degraded/`, `.skein.sums` and an empty list of obstructions |
| Only in `src/` | That a sweep converts mixed units to the smallest. That a late controller misses views. The shell under `status_counts`. `skein-idle`, `task_load`, and where `moves` and `stalls` are cut short |

The changelog's steps from 0.5.1 were compared with the commits' subjects, and with every line that had left six pages of that release's manual. None was missing, but for libarchive, which had just been added.
