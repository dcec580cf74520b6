# Reading files as they are meant

**Problem.** Headings were matched by their ASCII letters and digits, in lower case, and the unit was taken from what was left. `Rate_MBps` gave an eighth of its rate,
`loss_%` 100 times its loss, and `time_µs` a million times its times, all under `valid`. Other files were read as written, though nobody could mean them.

## Units

| option | |
|---|---|
| More endings in the list of headings | The folded heading has already lost what tells `MBps` from `Mbps` |
| Only the scenario's spellings | Breaks `up_mbps`, which the manual shows |
| Match the name loosely, and give the rest to `parse_quantity` | Chosen. Case is ignored only where it cannot tell bytes from bits |

Taking every unit has traps of its own: `delay_min` is no delay in minutes, and `ts` is a plural. A unit that is larger than its column's whole range is therefore none.

## Old results
A stored scenario must open and keep its meaning, so new refusals and readings are format 3. Format 2 warns of each.

## Lost fixes
One speed limit does not do. A jump from Europe to 0, 0 in a log with a row every 10 minutes is 9 km/s, and made-up tracks are faster: the first limit, escape velocity, refused one of 14 km/s in the oracle's tests. So the limit is 20 km/s,
but an airliner's speed for a leg to or from 0, 0. The first kilometre of a leg is free, for the noise of a fast logger.

## Other ways to save a file
290 variants of eight small trace, track, place and element files found one more silent misread, a spreadsheet's total row that became a gateway, and a `#DIV/0!` in the first column that passed for a comment.

**Wrong guess.** That an OMM table headed `B_STAR` flew without drag. That heading is read as `BSTAR`, and a file with neither is refused.
