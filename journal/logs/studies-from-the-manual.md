# Studies from the manual alone

Before 0.5.0, a model that had built none of these features did a small study with each, writing the scenarios from the manual. It had four cores of a busy guest. The runs in the table were on two hosts, but for the frozen one.
Four of them were replayed, and every packet was identical. The report, the sweep's page and the live view were read in Chromium.

| study | what happened |
|---|---|
| TCP against MPTCP over a dish and a cellular link, with the dish down for 3 s. Two arms, two seeds, checks, `end_with` and a tolerance | The longest gap was 4.6 s against 0.68 s. One run was `late`, and counted by the tolerance |
| A sweep whose first run was frozen for 0.7 s, between two pings | It was `valid`, and counted. It is [now tried again](../studies-that-finish.md#stalls-with-no-packet-in-flight) |
| iperf3 on 40 Mbit/s under rain of 10 mm/h, and then a live ramp to 50%, driven from Python in a fresh environment | The link fell to 20.1 and then 10.1 Mbit/s, as the formula says, and iperf3 to about 19.5 and 9.7 |
| A sector, on one of two dishes | `links.csv` had 40 obstructed epochs, and so did a count from its azimuths and elevations. The other dish lost nothing |
| A made-up map whose west is blocked, in `skein sky` | The satellites in the west were marked. No real dish's map was at hand |
| A trace that scales 20 Mbit/s to 10%; a car in a cell of 20 Mbit/s that is half busy | iperf3 got 1.8 and 9.2 Mbit/s |
| curl from devices, with and without NAT | The server saw the endpoint's address, over IPv6 too, or else the device's. It could ping only the second |
| `attach` with a namespace, a tap and a veth | Each pinged the server. No virtual machine or phone was tried |
| A server with `notices_of` two terminals, which read only one's | It got those with their links' names, and the result warned of the other |
| `wall_clock = "12 s"` | Handovers fell at 12, 27, 42 and 57 s past the minute |
| `examples/failover` | 5.68 s of pauses on the dish, 0.83 s moving after a silence, and none moving on a notice |

## What it found

| fault | cause | fix |
|---|---|---|
| The report of a run of 300 s drew one of a pair's three losses | An interval was under a pixel wide, and an area with no outline was rounded away | Areas have an outline. `test_the_plot_of_a_long_run_shows_every_brief_loss` |
| At 6.6 s, the live view said that a dish's next slot was in 0.9 s. It was in 8.4 | It gave the next slot of any dish, and the other had a phase of 7.5 s. The same code gave a ground link slots and handovers | Each has its own. `sky_frames_test.cc` |
| A sweep with a tolerance still advised adding one | | It no longer does |
| `notice_gaps` on an endpoint with links was refused, though the manual made the endpoint's keys its dishes' defaults | | The manual names the exceptions |

## What stays

- Without a tolerance, a run that stood still for under 1 s with nothing in flight is `valid`. `stalls.csv` shows the stall.
- `check` counts each link as an endpoint.
- `attach` must be given in the network namespace of `skein run`, and says so otherwise.
- [A long run's folder](../long-runs.md#the-folder-again) and [some far skies](../a-far-sky.md#what-is-still-slower) miss their times.
