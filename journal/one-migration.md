# One migration for earlier scenario formats

**Problem.** Each of six formats left tests of its number where it changed a reading: 45 comparisons and 32 refusals with a "since", in 24 files. No one place in the code said what a format meant, and not every rule had a sample that its own release had stored.

## Options

| design | cost | outcome |
|---|---|---|
| Store inputs as parsed | A second encoding for each kind of file | Not built. Six releases have stored raw files, so it would remove no old rule. A result must still hold `inputs/`, and `--set` on its scenario may change how those are read. It would spare only a future format its waivers |
| Freeze a copy of the readers for old formats | Up to 5,200 lines, which is those 24 files | Not built. The readers would lose all of the past, but every other fix would be made twice |
| Rewrite an old file into one that means the same today | An old reader to understand it, a writer, and a second parse | Not built. Warnings name the file's own lines and headings, and old results hold them |
| Let every earlier format only warn of every flaw | The least: refusals need no names | Not built. It is exact for stored scenarios, which passed their own checks. But users write `format = 3` too, and a refusal would become a misreading |
| **One table that turns a format into waivers** | 288 lines more: 675 added and 387 deleted | Built |

`model/scenario/migration.cc` runs as a scenario is opened. It lists what each format brought: 25 flaws that are refused, 27 rules of meaning, the headings, and the warnings' words. It writes the old default queues in as keys. The two old readers with code of their own are in `migration_readers.cc`.

Three comparisons of the number are left, all in the migration. **The readers have not lost the past altogether.** Refusals, headings and defaults need no branch in them now, but the 27 rules are still named at 42 places, where the code asks whether the scenario follows one. Six of those rules are the model's, which an old run's replay needs under any design.

The 34 tests of a *part's* format in `results/` and `record/` stay. They keep what a saved result said, such as its verdict, and no rewriting of records would give that.

## Checks

The samples were pinned first. `tests/data/earlier-formats.toml` has 78, each read under all seven formats. The last release with the old reading stored 73 of them, and refused the other five, as that format still does. `skein path` gives each release's own output for all 73.

The programs before and after agreed in status, output and messages on 2,692 samples and mutations after the files' rules had moved, and on 1,123 after the model's.

Processor time of `skein path` in ms, as the median and range of five runs in turns, on a busy machine:

| input | format | before | after |
|---|---|---|---|
| A trace of 100,000 rows | 3 | 146 (125 to 150) | 116 (113 to 173) |
| | 7 | 117 (115 to 138) | 112 (107 to 149) |
| A track of 100,000 | 3 | 87 (78 to 94) | 81 (76 to 93) |
| | 7 | 82 (79 to 132) | 91 (76 to 124) |
| 500,000 places | 3 | 162 (139 to 199) | 165 (161 to 231) |
| | 7 | 163 (137 to 205) | 159 (148 to 167) |

**Wrong guesses.** Format 1's rule for repeated catalogue numbers looked like a setting to apply after the shells are read. Their warnings are made while they are read, and the stored sample showed it. One path of 0.2.0 seemed to have changed, but that release's `path` left out any trace's delay, so the sample now uses loss.

## The new readers, with files as users save them

Weights, next hops, links, fades and Hypatia's files were each saved in 34 ways, maps in 16, and arms in 14. A million rows of weights, next hops or links load in under a second. `saved_files_test.cc` has what was found:

| file | was | is |
|---|---|---|
| `fstate_100.txt.gz`, `.csv` or ` (1).txt` in Hypatia's folder | Passed over, with wrong routes from then on | Refused, unless `fstate_100.txt` is there too |
| Links whose first heading is `rate[Mbit/s]` | Taken to have no header | Read |
| `50,5%`, a no-break space, or `weight (km)` | Said to lack a unit | Refused with the cause |
| An empty cell between spaces | Refused for what the shifted cells then meant | The shift is named too |
| A map that is cut short, too large or a JPEG | Said to be of no known kind, or binary | Refused with the cause |
