# Logs as they were recorded

[One rule for holes](logs-as-stated.md) replaced the guesses about them that are described here.

**Problem.** Format 3 read each cell rightly, and still misread whole files in 0.3.0 (b367377), under `valid` and with no word. An aircraft flew at 0 m, because an empty `geoaltitude` outranked a filled
`baroaltitude`. A logger's `W` in a column of its own was read as east. A ping log's 6 s outage replayed as a healthy link. A car's trace was 30 s out of step with its track. Two ships' rows made one that went to and fro at 12 km/s.
The common cause is that the reader chose columns by their headings alone, and judged one row at a time.

## Seeing the whole column
| option | |
|---|---|
| Fall back to the next synonym in each row | Mixes two measurements, such as `rate` and `capacity`, row by row. Kept only for OpenSky's two altitudes |
| Hold the table in memory | Files may be 512 MB |
| Look ahead once, and keep the first eight values of each column | Chosen. It shows empty columns, columns of N, S, E and W, and a second vehicle |

The look ahead ends early only if no column is nearly constant. With the search for holes, a trace of 2 million rows and a constant `loss` loads in 3.6 s and 266 MB, against 2.4 s and 217 MB (one run each, on a busy machine).

## Holes
A hole in a log is an outage or a logger that paused, and the file cannot say which. Holding the last row hides the very event that the trace was made for, and assuming an outage invents one.
So `trace_holes` says, and a dated log with a long hole is refused without it. A table that was typed has a row for each change, so a hole is refused only in a dated table with a steady pace. Elsewhere it gets a warning.
An outage is loss, not a rate of 0, since a ping that is missing was lost, and a rate of 0 would hold it and deliver it later.

## Two files of one drive
| the run starts at | |
|---|---|
| each file's own first row | The fault |
| the earlier first row | The later file has no data for the start, and for all of a short run |
| the later first row | Chosen. It is the same as an offset, and nothing is made up |

Files whose dates do not overlap were not recorded together, and unequal offsets mean that the user has lined them up already. Both keep their own first rows.

## Stray fixes
No one speed tells a ship's bad fix from a made-up track, which [may do 14 km/s](reading-files-as-meant.md#lost-fixes). The shape does: out and straight back, either faster than an airliner, or briefly and five times faster than the legs around.
Dropping the point was rejected, because two vehicles' rows have the same shape, and then half of the file would go.

## What went wrong on the way
- Giving a track's first points its first altitude broke the test of a track that starts on the ground and has no `ele` there. They now take it only if the climb would pass 100 m/s.
- KML's default `altitudeMode` is `clampToGround`, but a track that gives altitudes and no mode most likely means them. It keeps them, with a warning.
- Refusing every place at 0, 0 made a public list of PoPs unusable with `columns.name = ""`, since its placeholder was then no longer known by its empty name. The file's names now count even where they are not used.
- The first rules missed a 40 s hole among uneven steps, a stray fix in a log with a row every 10 minutes, and an altitude that fell to 0 for one row. Each could be true, so each is a warning.

## Checks
259 variants of six small files, saved as people and spreadsheets do, found one more silence: a column that is wholly empty. With `format` at 2 or 3, `skein path` gave 0.3.0's output in all of 344 comparisons on those variants and other samples.
