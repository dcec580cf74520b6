# A GeoJSON or NMEA track was told to add a header

**Who found it.** A model, in an independent check of 0.5.1.

**How it showed.** The refusal asked for a row such as `lat,lon,time`.

**Cause.** Whatever was not XML was taken for a table.

**Fix.** The message names the format, and those that are read.

**Test.** `TrackFile.AFormatThatIsNotReadIsNamed`.
