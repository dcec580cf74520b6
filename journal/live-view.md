# Watching a run without disturbing it

**Problem.** The view must show 12,000 moving satellites, paths and plots, for one host or a cluster, and a run that is `valid` unwatched
must stay so with any number watching.

**Where it runs.** In the client. A server in each host would sit beside the workers, and would die with the host whose loss it should show.
Hosts keep a bounded feed of their recent past (`cluster/run/live_feed.hh`). Sums of real packets are kept whether or not anyone watches, so a
view that joins late has its minute. Routers' counts are read once a second, and only if someone asked, since reading takes their cache
lines from the workers. A view adds about 0.7% of a core to a host, the same for 0 pages as for 100.

**Positions.** Hosts send none. The client has the scenario, so it works out frames up to a minute of orbit time apart, and the browser
moves each satellite along the chord. For Halyard that is 216 kB every 5 s; a frame for each epoch would be 720 kB a second, and still jerk.
Paths are lists of nodes, so they move with their satellites. Propagating in the browser would have meant a second SGP4.

**Drawing.** I expected to need WebGL. A plain canvas, with the Earth on a second one that is redrawn only when it turns, held 60 frames a second
in headless Chromium (worst gap 16.8 ms in 180 frames, load average about 25). At a load average of 90 it fell to 26. I did not build WebGL.

**Serving.** Each document is made on request and shared for 0.1 to 0.4 s. The obvious way to send it, `set_content`, makes cpp-httplib compress
it with Brotli for every request. A content provider is sent as it is. The view's share of a core on Halyard, one run each, by `bench/view_cost.py`:

| pages | `set_content` | **content provider** |
|---|---|---|
| 1 | 14.8% | 1.4% |
| 10 | 64.4% | 2.5% |

The loser was a one-line change to `send` in `view_server.cc`, and was not committed. Pages poll, since in that library an open stream holds a thread.
The view has since [moved to Beast](bugs/no-bound.md#connections-to-the-live-view-left-a-run-unsaved), and cpp-httplib is gone.

**Priority.** Nice 19 and `SCHED_BATCH`, not `SCHED_IDLE`, which gets a fifth as much of a busy core: a lost host must still show within 3 s,
and 2 of those are the hosts' own wait. At a load average of 100 on 32 cores, the page showed a killed host after 0.5 s and a paused one after 2.6 s.

**Holding still.** At 1280 px, 8 clicks in 20 chose the wrong pair. The table stood below a countdown whose line wrapped and unwrapped, and a new pair
was sorted into its middle. It now stands under the globe, whose height is fixed; rows are only appended; and what is above it may grow but not shrink.
Cutting the totals' text to one line would have held them too, but hid their units. The test's 20 clicks all hit. It also found a move that I had not
foreseen: 7.5 px sideways, when the page's scroll bar appeared.

**Busy links.** The engine counts packets by router. A count by link would be another store at every hop, and a link's state already fills its cache line.
I neither built nor timed that. The pages rank only the links of real paths, from the flows and their sampled routes.

**Wrong guesses.**
- A path was dated by its epoch, and dropped when 2 s old. On the first run that fell behind, every path vanished, just when one would want to look.
  Paths are now dated by when they were sampled.
- `status --view` first fetched the saved verdict at the end. But settling a run can add a revision to the store, so it now says what it last heard.
- When the only host died, "every host is done" looked like an ending, and the host stayed `up`. The first remedy took a last summary from well
  before the end for a crash. But a stopped run can drain and be saved between two polls, and then read `no answer`, while an offline crash read `ended`.
  A last word from the hosts would be missed in the same way, since those of a private cluster exit at once. The view now looks for what lasts: a part
  that was sealed whole. The tests pause the view while the run stops, or while its host restarts.

## What it costs
| pages open | the view, % of a core | the host's threads that move no packets |
|---|---|---|
| no view | | 2.5 |
| 0 | 0.4 | 3.2 |
| 1 | 1.4 | 3.2 |
| 10 | 2.5 | 3.3 |
| 100 | 6.4 | 3.1 |

That is CPU time over 10 s each, from one run of `bench/view_cost.py --scale 0.005 --workers 3 --set time.dilation=1`: all of Halyard's
nodes and applications, on 16 cores of a Xeon guest that were busy with other work. The view is sent counts, so the synthetic load
should not matter. Each page adds only the sending of documents that are already made.

The picture in the manual is of Halyard at `--scale 0.25`, which stayed `valid` while watched. Headless Chromium, with no graphics card, draws
its globe at 60 frames a second.
