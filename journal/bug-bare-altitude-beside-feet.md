# A bare `baroaltitude` beside `geoaltitude (ft)` was read as metres

**Found by** a model's reading of the code, which then repeated.

**How it showed.** In rows with no `geoaltitude`, an aircraft at 3,010 ft jumped to 3,010 m, with no message.

**Cause.** Each column's unit was settled by itself, and [the signs of feet](bug-geoaltitude-in-feet.md) need a high flight or several values.

**Fix.** A bare column that some row needs is refused, if another altitude's heading has a unit that is not metres. That is scenario format 5. Earlier formats keep their values, and get a warning.

**Failed try.** To spare a format, only scenarios that stated none were refused. A user who wrote the present format then got the wrong height, with only a warning.

**Test.** `RecordedTrack.ABareAltitudeBesideOneInFeetIsNotReadAsMetres`.
