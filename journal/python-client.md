# A thin Python client

## The problem

The examples' studies each built their own command lines and read their own tables. A plain `pandas.read_csv` also gets some tables wrong: an endpoint `NA` becomes a missing value, an arm `007` becomes 7, and a name that starts with `=` keeps the apostrophe that guards it in a spreadsheet.

## The options

| option | for | against |
|---|---|---|
| Bindings to the C++ libraries | No process for each call | A wheel for each Python and platform, and a user's build grows |
| The hosts' protocol, in Python | The same | Finding the run, its keys and the side of a partition would all be written twice |
| Call the command, with `--json` (chosen) | One wheel of 12 kB. A new option works with no change, since keywords are passed on unread | A process for each call |

On three cores of a busy guest:

| | time |
|---|---|
| `import skein` | 0.06 s. pandas adds 0.3 s, and is loaded by the first table, so that controllers and applications do without |
| A tiny run | 0.31 to 0.35 s, against 0.33 to 0.36 s for the command alone |
| `event()`, `status()` | 56 to 95 ms |
| `packets.csv` with 3,000 rows | 0.013 s |
| With 3 million rows | 6.8 s, against 6.2 s for a plain `read_csv`. 2.5 s for two columns |

Reading with `low_memory=False` took 10.6 s. It was there to keep pandas from guessing two types for a column that is empty for long, and naming those columns does that for less.

## Choices

- A late run gives its result and a warning. An exception would lose a result that may be good enough, and silence would let a late run into a figure.
- The API answers only on its endpoint, so `Run.notices` reads it through `skein exec`. It needs no new port or key, and works on a cluster.
- `Controller.run` keeps standard output for its answers and points descriptor 1 at standard error, so a `print`, or a solver's log, breaks nothing. Views stay plain dictionaries with types, since a large one has 48,000 links each second.
- The distribution is `skein-emulator`, and lives in `python/`, since setuptools would otherwise write into the C++ build's folder.

The tests install it with Debian's pip and setuptools, with no index. An isolated build that downloads a later setuptools, and pandas 2, have not been tried.
