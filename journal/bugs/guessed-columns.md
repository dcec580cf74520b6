# A reader guessed what a user's file meant

The readers of places, tracks and traces guessed at units, decimal marks and holes, or passed over columns that they did not know. Most wrong guesses gave a plausible run and no message.

The rule is to [read what a file states](../reading-files-as-meant.md), and to refuse one that could mean two things, with the cause. [Recorded logs](../logs-as-they-were-recorded.md) have rules of their own.

## An altitude of `36.000` ft was read as 36 ft

**Found by** an independent check of 0.3.0, run by a model (its part on input files).

**How it showed.** A flight that a spreadsheet had saved with semicolons flew at 11 m.

**Cause.** Such a number is refused as ambiguous unless another shows the decimal mark. The position `48.2,9.3` seemed to show it, but the spreadsheet had kept that cell as text.

**Fix.** Only whole cells show the mark. A column that has both `975` and `12.500` is ambiguous whatever the others show.

**Test.** `Misreading.TextInOtherCellsDoesNotSettleAPointBetweenSemicolons`.

**Failed tries.** Judging each column alone would refuse every log that has semicolons and three decimals.

## A bare `baroaltitude` beside `geoaltitude (ft)` was read as metres

**Found by** a model's reading of the code, which then repeated.

**How it showed.** In rows with no `geoaltitude`, an aircraft at 3,010 ft jumped to 3,010 m, with no message.

**Cause.** Each column's unit was settled by itself, and [the signs of feet](#a-track-in-feet-under-openskys-headings-flies-at-38-km) need a high flight or several values.

**Fix.** A bare column that some row needs is refused, if another altitude's heading has a unit that is not metres. That is scenario format 5. Earlier formats keep their values, and get a warning.

**Failed try.** To spare a format, only scenarios that stated none were refused. A user who wrote the present format then got the wrong height, with only a warning.

**Test.** `RecordedTrack.ABareAltitudeBesideOneInFeetIsNotReadAsMetres`.

## An empty column hid a filled one

**Found by** an independent check of 0.3.0, run by a model (its part on input files).

**How it showed.** An aircraft with only `baroaltitude` flew at 0 m, and beside a blank `up_mbps` the uplink ignored `rate_mbps`.

**Cause.** Columns were chosen by their headings alone.

**Fix.** The reader [looks ahead](../logs-as-they-were-recorded.md#seeing-the-whole-column), and an empty column gives way.

**Test.** `RecordedTrace.AnEmptyColumnHidesNoOther` and `RecordedTrack.AnAltitudeIsTakenFromWhereThereIsOne`.

## A column of country codes was read as hemispheres

**Found by** an independent check run by a model (its `operator` part). It came with scenario format 4, and was in no release.

**How it showed.** Swedish sites with `country` = `SE` were put in the southern hemisphere with no warning, and sites with `state` = `NE` and a western
longitude were refused.

**Cause.** Columns under unknown headings count as hemispheres if one holds only north and south, and one only east and west. `NE`, `NW`, `SE` and `SW`
are words of both kinds, so one column made a pair with itself.

**Fix.** Under an unknown heading, a column that could be of either axis is never read, and gets the warning that a lone column gets. Headings of
countries, states, regions and zones are known to be something else, as a course already was. `quadrant` is known to be a hemisphere.

**Test.** `PlaceFile.CodesOfCountriesAndRegionsAreNoHemispheres`.

## A track and a trace that were "kept in step" parted under dilation

**Found by** an independent check run by a model (its `operator` part).

**How it showed.** At a dilation of 10, a minute into the run, a vehicle was where it had been at 10:15 and had its link of 10:06.

**Cause.** Only the two files' starts were aligned. A track is in orbit time, and a trace in run time.

**Fix.** Files that would be kept in step are refused at any dilation but 1. `trace_offset` alone says that they may part.

**Test.** `Misreading.ATrackAndATraceOfOneDriveDoNotPartUnasked`.

## Unanswered pings at a log's start were no outage

**Found by** an independent check run by a model (its `operator` part).

**How it showed.** With `trace_holes = "outage"`, packets passed during a log's first empty rows, faster than any traced delay. The same rows later lost every packet.

**Cause.** A hole was looked for only after a row with values.

**Fix.** Empty rows at the start are a hole too.

**Test.** `Misreading.EmptyRowsAtALogsStartAreAHole`.

## A flight with a gap of 90 minutes was refused

**Found by** an independent check of 0.3.0, run by a model (its part on refusals).

**How it showed.** Its Unix times were doubted, though a column of dates confirmed them.

**Cause.** A step of over an hour in times with no unit is taken as a sign of another unit.

**Fix.** That check is dropped when a date in the first row agrees with the number.

**Test.** `RecordedLog.TimesThatCannotBeMeantAreRefused`.

## A track in feet under OpenSky's headings flies at 38 km

**Found by** a suspicion of an independent check run by a model, which then repeated.

**How it showed.** A `geoaltitude` of 38000 put the aircraft 38 km up, with no message.

**Cause.** OpenSky writes metres under `geoaltitude` and `baroaltitude`, so those headings needed no unit. Other tools keep the headings and write feet.

**Fix.** Such a column is refused until its heading has a unit, if it passes 20,000 or goes in a transponder's steps of 25. A stored scenario keeps its metres, with a warning. A low flight in feet that has been smoothed cannot be told from one in metres.

**Test.** `RecordedTrack.OpenSkysHeadingsOverFeetAreNotReadAsMetres` in `tests/unit/model/scenario/recorded_logs_test.cc`.

## One point with no time had a recorded GPX track refused

**Found by** an independent check of 0.3.0, run by a model (its part on refusals).

**How it showed.** The message called it a planned route.

**Cause.** Every point had to have a time, which GPX does not require.

**Fix.** Such points are left out, with a warning.

**Test.** `tests/unit/model/scenario/recorded_logs_test.cc`.

## A KML track's modes were ignored

**Found by** an independent check of 0.3.0, run by a model (its part on input files).

**How it showed.** A track that was clamped to the ground flew, one that said not to interpolate was interpolated, and a camera's time was taken for its placemark's.

**Cause.** Each value was the first of its name at any depth, and the modes were not read.

**Fix.** Format 4 reads a point's own time and place, and obeys both modes.

**Test.** `RecordedTrack.KmlsAltitudeModeIsObeyed`, `ItWaitsBetweenTheTracksOfAMultiTrackUnlessThatInterpolates` and `APointHasOnlyItsOwnTimeAndPlace`.

## A weight in a KML namespace was dropped

**Found by** an independent check run by a model (its `leads` part).

**How it showed.** With `<my:weight>` of 99 and 1, two places got half the traffic each, and nothing warned.

**Cause.** KML has three forms of `ExtendedData`, and only the two with a `name` attribute became columns.

**Fix.** Any other element within `ExtendedData` is a column under its own name. Earlier formats warn.

**Test.** `Misreading.KmlValuesAreWholeAndMayHaveANamespace`.

## A last row that was cut short was read as whole

**Found by** an independent check run by a model (its `inputs` part).

**How it showed.** A trace that ended in `2,1`, for `2,140,30,0`, gave 1 Mbit/s to the end of the run. A gateway moved from -122.35 to -1, and a drag term grew a thousandfold.

**Cause.** The reader refused rows with too many values, and never those with too few.

**Fix.** A last line with no ending and too few values is refused if it lacks a column that is read, or stops at one. Stored scenarios get a warning. A cut within the last column leaves no sign at all, since many whole files lack a final line ending.

**Test.** `Misreading.ALastRowThatEndsInAValueThatIsReadMayBeCutShort`.

**Failed tries.** The first rule asked only whether a column that is read was missing. That caught the trace, and missed the gateway, whose missing column was a country.

## One odd cell hid two columns of hemispheres

**Found by** an independent check run by a model (its `operator` part).

**How it showed.** A list with unheaded N/S and E/W columns was read as north and east, with no warning, once one row had `n/a`.

**Cause.** An unheaded column counted only if every value was a hemisphere.

**Fix.** Right after a coordinate it may have one other value, and that row is then refused.

**Test.** `Misreading.OneOddCellHidesNoHemispheres`.

## Lists in plain degrees were refused for their headings

**Found by** an independent check run by a model (its part on the fixes to the model, notices and files). It came with the checks for [west](#columns-headed-as-west-or-as-radians-were-read-as-degrees-east) and [minutes](#stations-in-degrees-minutes-and-hemisphere-were-read-as-whole-degrees-east), and was in no release.

**How it showed.** `latency_min` was taken for minutes of latitude, and `lat_s` for degrees south.

**Cause.** Both checks matched parts of words.

**Fix.** A heading of minutes must start with a coordinate's whole name, and the ending `_s` names no hemisphere.

**Test.** `Misreading.MinutesInColumnsOfTheirOwnAreNotDropped`.

## A placeholder at 0, 0 became a PoP

**Found by** an independent check of 0.3.0, run by a model (its part on input files).

**How it showed.** The refusal of its empty name spoke of gateways, and its remedy loaded the placeholder with no warning.

**Cause.** Nothing knew that lists put what has no place at 0, 0.

**Fix.** A nameless place there is left out with a warning, and any other is refused unless the list looks made up.

**Test.** `PlaceFile.APlaceholderAtZeroZeroIsNoPlace`.

**Failed tries.** Refusing every such place [made a public list unusable](../logs-as-they-were-recorded.md#what-went-wrong-on-the-way).

## A PoP with no gateway near it gave a long delay with no word

**Found by** an independent check of 0.3.0, run by a model (its part on answers).

**How it showed.** A terminal beside such a PoP crossed a continent, and came back by 4,489 km of fibre.

**Cause.** The presets' lists of PoPs and gateways are independent, and a PoP falls back to its nearest gateway at any distance.

**Fix.** The delay is right for those lists, so it stays. A server at such a PoP [gets a warning](../points-of-presence.md#a-pop-with-no-gateway-near-it) with the distance and the delay.

**Test.** `Pops.AServerAtOneWithNoGatewayInItsRadiusIsWarnedOf`.

## Four kinds of file were misread with no word

**Found by** an independent check run by a model (its `inputs` part).

**How it showed.** A KML name of text and CDATA lost the CDATA. A weight within `tags` became 1. A round trip of 0, which means no reply, became the fastest delay of a trace. An aircraft whose old position was repeated stood still, and then leapt.

**Cause.** In turn: only an element's first piece of text was read; inner objects were passed over; 0 was a number like any other; and the time of each fix was not read.

**Fix.** An element's pieces are joined. An inner weight is refused until `columns` takes or declines it, since it might be a country's. A round trip of 0 is an empty cell. A row with the same `lastposupdate` as the one before is left out, with a warning.

**Test.** `Misreading.KmlValuesAreWholeAndMayHaveANamespace`, `AWeightWithinAnObjectMustBeChosenOrDeclined` and `AFixThatIsRepeatedIsNoStop`, and the tests of traces in `recorded_logs_test.cc`.

**Failed tries.** The inner weight first got only a warning, which left the answer wrong.

## Stations in degrees, minutes and hemisphere were read as whole degrees east

**Found by** an independent check run by a model (its `inputs` part).

**How it showed.** American stations from a list of licences were in Asia, with no warning.

**Cause.** Only the column of degrees was read. The warning about the others was skipped for blank headings, for headings that end in "code", and whenever `columns` gave a name.

**Fix.** Columns of hemispheres give the signs. Whole degrees are refused if a column of numbers up to 60 follows each coordinate, or if one is headed as its minutes. Tracks have the same check.

**Test.** `Misreading.MinutesInColumnsOfTheirOwnAreNotDropped`.

**Failed tries.** Reading the hemispheres alone put the stations in the right country, and up to 100 km out.

## `36.000` between tabs was always 36

**Found by** an independent check run by a model (its `clients` part).

**How it showed.** A spreadsheet in a German locale, saved with tabs, had `36.000` and `975` kbit/s. The first was read as 36, with no warning.

**Cause.** A point was doubted only between semicolons, though such a spreadsheet also saves with tabs.

**Fix.** Between tabs, scenario format 5 refuses a column that has both forms and no sure decimal. A single digit or a negative number does not count, since many programs write `0` or `-1` beside fixed decimals. The first fix excused only `0`, which the `input-fixes` check caught.

**Test.** `Misreading.APointBetweenTabsMayGroupThousands`.

## An outage in a ping log replayed as a healthy link

**Found by** an independent check of 0.3.0, run by a model (its part on input files).

**How it showed.** The log had no rows for 6 s, and the last row held through them with no word.

**Cause.** Each row held until the next, however far away.

**Fix.** [`trace_holes`](../logs-as-they-were-recorded.md#holes) says what a hole means, and a dated log with a long one is refused without it.

**Test.** `RecordedTrace.AHoleIsAnOutageOrHoldsAsTheScenarioSays`.

## A trace's empty cells removed a link's bursts of loss

**Found by** an independent check of 0.3.0, run by a model (its part on answers).

**How it showed.** Until the trace's first value of loss, a link lost single packets where it should lose spans of 20 ms.

**Cause.** The empty cells were filled with the link's mean, and then counted as measured.

**Fix.** A series [knows when its measurements start](../pausing-a-link.md#before-a-columns-first-value).

**Test.** `Access.UntilATracesFirstValuesALinkIsAsWithNoTrace`.

## A trace's `rtt` beside its `delay` was unused, with no warning

**Found by** an independent check run by a model (its `leads` part).

**How it showed.** The run followed `delay_ms`, however much `rtt_ms` disagreed.

**Cause.** The column was asked for, so it did not count as unread, but no value was ever taken from it.

**Fix.** The warning names every filled column from which no value was taken.

**Test.** `RecordedTrace.AColumnThatLosesToAnotherIsNamed`.

## A trace switched its endpoint's outages off in silence

**Found by** a check run by a model.

**Cause.** skein guessed that a trace of rates or delays was measured, and so had its handovers in it. For a made-up trace, or one from another network, the scenario's outages just went missing.

**Options.** Keeping the outages would count them twice for a Starlink trace under the `starlink` preset, which is the commonest use. Keeping only those that the user's own file gives is one more guess.
Refusing until the endpoint says which hold was built first, and taken out: the manual of 0.4.0 gives these scenarios a meaning, so they must keep running. The fault was that no run mentioned it.

**Fix.** From format 6 the resolved scenario gives such an endpoint `outage = "0 ms"`. In every format `check`, `run` and the result warn, and give the line that keeps the outages.
The warning goes by the outcome, not by whether the endpoint has a `handover` table, since hosts read the resolved scenario, where it always has one. It is the same in formats 5 and 6, so a resumed sweep keeps its runs.
A scenario whose own `handover.outage` is 0 has nothing to warn of.

**Tests.** `TraceFile.OutagesThatItSwitchesOffAreStatedAndWarnedOf` and `test_a_trace_that_switches_outages_off_says_so`.

## One drive's track and trace were 30 s out of step

**Found by** an independent check of 0.3.0, run by a model (its part on input files).

**How it showed.** A gap in the link came where the car had been half a minute before.

**Cause.** Each file counted from its own first row, though both were dated.

**Fix.** The run [starts at the later first row](../logs-as-they-were-recorded.md#two-files-of-one-drive).

**Test.** `RecordedDrive.ATrackAndATraceAreKeptInStepByTheirDates`.

**Failed tries.** That aligned only the starts, and [dilation still parted them](#a-track-and-a-trace-that-were-kept-in-step-parted-under-dilation).

## A first point dated 1970 made a track stand still

**Found by** an independent check of 0.3.0, run by a model (its part on input files).

**How it showed.** Time counted from that point, so the drive began 56 years into the run.

**Cause.** Any step forward in time was accepted.

**Fix.** A step of over a year is refused, with its line.

**Test.** `RecordedLog.TimesThatCannotBeMeantAreRefused`.

## A logger's west was read as east

**Found by** an independent check of 0.3.0, run by a model (its part on input files).

**How it showed.** Its degrees had no sign, and N/S and E/W were in columns of their own.

**Cause.** Those columns were only listed as unused.

**Fix.** They give the signs.

**Test.** `RecordedTrack.HemispheresGiveTheSigns`.

**Failed tries.** The first rule for unheaded columns [took country codes for hemispheres](#a-column-of-country-codes-was-read-as-hemispheres).

## A stray fix, or two ships' rows, made a track leap to and fro

**Found by** an independent check of 0.3.0, run by a model (its part on input files).

**How it showed.** The endpoint moved at over 10 km/s, under the limit of 20.

**Cause.** Only each leg's speed was checked.

**Fix.** A [leap out and straight back](../logs-as-they-were-recorded.md#stray-fixes) is refused in a dated track, and so is a log of several vehicles.

**Test.** `RecordedTrack.AStrayFixIsRefusedAndALeapIsNamed` and `RecordedLog.SeveralVehiclesOrLinksAreRefused`.

## Columns headed as west or as radians were read as degrees east

**Found by** an independent check run by a model (its `inputs` part).

**How it showed.** `Longitude (decimal degrees W)`, `Longitude W` once `columns` named it, and `lon (rad)` chosen by position all loaded with no word.

**Cause.** The check knew a few exact words, in brackets only, and a column chosen by position had no heading to check.

**Fix.** The whole heading is searched for those words, and for W or S as a word of its own. A column chosen by position takes its heading from the last title row.

**Test.** `Misreading.AHeadingThatSaysWestIsHeeded`.

**Failed tries.** At first a title in radians was refused from format 2 on, like a heading. That would have stopped stored scenarios from opening, and the test of format 3 caught it.
