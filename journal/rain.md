# Shares, ramps and rain

**The problem.** A fade could only be written as steps of absolute rates. Those replaced the `starlink` preset's draws, and a trace switched its outages off, so "the same link, in rain" could not be said.

## One form for all

An event's effect on a rate is `fixed + share x own`. A new rate, a share, any point of a ramp between the two, and rain are all of that form, and so is the step from a trace's percentages to rates. `TracedRates` passes a trace's values through it.

| a ramp could | but |
|---|---|
| Be expanded into an event for each epoch | An hour is 36,000 events, and a live one would fill the log |
| Blend with the events beneath it | One that follows an event's `until` would first jump to the usual rate |
| Have its start worked out for each subject | A terminal in two regions would jump |
| **Start from what held just before it, looked up when it is asked for** | Chosen. Ramps that overlap form a chain, which is cut at a weight of a millionth |

Two things had to follow. A run forgets changes that are over or replaced, and now keeps those that a ramp starts from. And the wait before a live change holds takes a ramp to be anywhere between its two ends.
Taking the extremes of all of a subject's events would have been shorter, but that wait is cached, and later events would then have changed earlier answers.

"Just before" was at first taken too literally, and gave these wrong rates:

| scenario | gave | now |
|---|---|---|
| Rain at 0 s, and a ramp to none at 0 s | No rain at all. Two live events did the same if they fell into one epoch | A ramp also starts from an earlier event of its own epoch |
| A car enters a region whose rain is easing | No rain, since the car had none just before: 200 Mbit/s beside a dish with 101 | The region's own events count too, as of the ramp's start |
| A car enters two regions whose rains began together | That of the region which it entered last | That of the one listed last, as for a dish that stands there |

With 100,000 terminals and 12.5 million packets, a ramp of rain on all of them took 2.8 to 3.5 s, and one plain rate on all 2.9 to 3.2 s.

The random scenarios had never put a traced endpoint in a cell. When the new ones did, every seed differed from the reference model, which lacked two of the engine's documented rules for that. With those, 60 seeds agree.

## The law of rain

The data are WetLinks', by Laniewski, Lanfer, Meijerink, van Rijswijk-Deij and Aschenbruck (TMA 2024, CC BY-SA 4.0): UDP tests of 15 s from two dishes, each beside a gauge.
Their notes give `rain` in mm. It is mm/h: summed over time it gives 685 and 445 mm, where the gauges' own totals rose by 719 and 468.

Each law was fitted to Osnabrück's 7,405 wet downloads by least absolute error. These are the errors of the medians, in bands of up to 1, 2, 3, 4, 5 and more mm/h:

| share at R mm/h | Osnabrück, fitted | Enschede, checked |
|---|---|---|
| 1 - 0.122 R | +18, +13, +3, -16, -28, -76% | +2, +4, +3, -13, -27, -57% |
| 1 / (1 + 0.25 R) | +10, +1, -9, -21, -26, -40% | -4, -7, -9, -19, -25, -25% |
| **1 / (1 + 0.312 √R)** | +2, 0, -2, -6, -6, -10% | -11, -8, -1, -3, -5, +9% |
| 1 / (1 + 0.328 R^0.35) | 0, 0, +1, -1, 0, 0% | -13, -8, +1, +2, +1, +20% |

The root has one constant, and is exact on every processor. The constant comes from Osnabrück alone, but the form was chosen with both columns in view, so the check is not blind.
The sites do differ: fitted to Enschede the constant is 0.182, which is 11 to 14% too fast for Osnabrück. Enschede's heaviest band has only 58 tests, with a median of 124 Mbit/s against skein's 136.

Uploads barely fall in Osnabrück, which gives 0.016. Enschede's fall more, so there skein is 19% too fast in the heaviest band, and within 11% in the others.

An attenuation in decibels, turned into a rate, was not tried: it needs a link budget that these data do not give. `bench/validation/wetlinks.py` repeats the chosen row through `skein path`.

## A moving endpoint in a cell

Joining and leaving cells would move queues between keepers on different hosts. Refusing a track that strays would refuse most flights. So a member stays one for the whole run, and only stops sharing the satellite.
A cell's lookahead had assumed members on the ground, and now allows for a track's altitude.

Two of 60 random seeds then differed from the reference model, and did so with a member that stood still too. The model let a queued packet outlive a `down` that was known some epochs before it held. The engine was right.

## The wall clock

The phase could follow from the moment at which a run starts, but then no two runs would have one digest, and slots are built before that moment is known. So the start waits for the phase, by up to a slot.
Hosts agree on it only in the last second, so that a run which is stopped meanwhile ends at once.
