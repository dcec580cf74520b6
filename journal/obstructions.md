# Obstructions

**The problem.** A study of calls needed a dish beside a tree. The only way was to work out each blockage elsewhere and write it as an event, and no table or answer had an azimuth to work it out from.

## Where a blockage lives

| option | why not, or why |
|---|---|
| A `down` for each blockage | Each starts a slot and a route table, begins only with an epoch, and makes the terminal choose again. Not built |
| Gaps worked out at load, as a trace has | They depend on the satellite, which a live event or an application can change. Not built |
| A flag in each epoch | It is wrong by up to an epoch at each end, and hosts keep no epochs for synthetic terminals. Not built |
| **A pure function of terminal, satellite and time** | It has no state, so nothing moves between hosts, and a change, a takeover and a replay need no code |

`SightLine` is that function, and `AccessLink::cross` asks it where it draws random loss. Time is cut to whole milliseconds, so that packets, notices and `skein path` agree on each edge exactly.
A blocked link loses its packets and does not hold them: a blockage lasts seconds, and none of the data here show what a dish keeps through one.

A look at the sky for each packet would take synthetic terminals off the vector path. So each look also gives a margin: the angle to the nearest edge, which a map has from a distance transform.
With a bound of 12 km/s on any satellite, that is a time for which the answer stands. A terminal that is sure to be clear keeps the quick path, and a search for the next edge takes long steps.
A track may jump, so a moving endpoint has no margin.

With 100,000 terminals and 12.5 million packets, offline on two workers of a busy machine, in seconds and in turns:

| | | | |
|---|---|---|---|
| Before this work | 2.23 | 2.58 | 2.15 |
| No obstructions, with the same digest | 2.01 | 2.36 | 2.43 |
| A tree beside every terminal | 2.83 | 3.11 | 3.64 |

Those runs are too noisy to show 3%. A scenario without obstructions pays one test of a pointer for each 64 links that it refreshes, and one for each packet that takes the careful way.

## A dish's map

| source | says |
|---|---|
| `dish_obstruction_map.py` of sparky8512/starlink-grpc-tools | The disc touches the picture's edges, with north up and east right. A signal of 0 is red, 1 is white, and no data is transparent. Its options give grey, and leave alpha out |
| The README of SatInView | The JSON has `numRows`, `numCols`, `snr`, `minElevationDeg` 10, `maxThetaDeg` 80 and `mapReferenceFrame`. Roaming and inactive dishes use `FRAME_UT`, whose bottom is the boresight's direction |
| Three programs that identify satellites from these maps | Distance from the zenith is linear in angle. In `FRAME_UT` the zenith is above the middle by the tilt, and azimuth runs from the bottom to the right, which is mirrored |

For `FRAME_UT` skein follows those programs' flat shift, and not a true rotation, since theirs has been held against real satellites. **No real dish's file was at hand:** the tests' maps are made to those descriptions.

No data counts as clear. Filling it from its neighbours would close the streaks in a young map, but would also invent trees where no satellite flies. A grey PNG without alpha has one colour for both, and is refused.
libpng reads the picture: a decoder on zlib would be short, but would refuse a file that an editor had given a palette.

**Tests.** `tests/system/test_obstructions.py` works out the sky by itself, and checks the fate of a packet in every millisecond. `weather_oracle_test.cc` compares the quick path with a look for every packet.
