# Knowing which files are skein's

**Problem.** `--out` took any folder with `summary.json` and `epochs.csv` for an earlier result, and removed `apps/`, `inputs/` and `pcap/` whole. A script saved in
`result/apps/`, or an edit to `result/scenario.toml`, went without a word and with status 0. `report --out` and a sweep's table overwrote whatever was there.

| way to tell | why not, or why |
|---|---|
| Names | What 0.1 did. It cannot see an edit |
| Merge the stored run again, and compare | The run may be removed or on another cluster, and a later release adds columns |
| Size and time of each file | `cp -r` and `git checkout` change them all, and an edit can keep both |
| Extended attributes | Lost by most copies, and missing on some file systems |
| **A list of digests in the folder** | It travels with a copy, and is the same bytes for the same result |

Only the last was built. The list holds the old and the new digests while files are swapped, so a command that is killed halfway leaves nothing that the next
one refuses. A report may be written anywhere, and a list beside it would litter the folder, so the page ends in its own digest.

A user's file inside `apps/` could have been kept while the rest was replaced. It is refused, because nobody knows before a run which names its applications will
write, and because the folder would then no longer be one result.

## Folders of 0.1

They have no list, but 0.1 always wrote in one order: everything in a hidden folder, `summary.json` and `report.html` last, then a rename of each, `summary.json`
last. No program can set a file's change time. So a folder is untouched if nothing was written after the summary, and nothing was changed after the summary's rename.

My first draft of that rule would have passed a `cp -r` of an edited folder, since a small copy can fit in one tick of the kernel's clock and all its times are then
equal. It now also asks for the mark of a rename, a change time after the write time, and for the last rename to follow the report within 5 s, which
a later `chmod -R` or `cp -a` does not. Every doubt ends in a refusal, which costs the user one `rm -r`.

That guess was later deleted. Nothing needs it to open a folder of 0.1, and without it such a folder is only refused as an `--out`.

## Leftovers

A signal handler would not cover SIGKILL or a power cut, and an age limit would delete a slow command's work. Each temporary folder is locked with `flock`, and making
one removes its unlocked neighbours. Their old name, `.skein-XXXXXX`, also matches a user's `.skein-backup`, so they have a longer one, and those of 0.1 are left alone.
