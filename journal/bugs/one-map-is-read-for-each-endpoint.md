# One obstruction map was read again for each endpoint

**Found by.** A model, in an independent check of 0.5.0.

**How it showed.** 4,000 endpoints that named one PNG had not started after 30 s.

**Cause.** Each decoded the picture and built its own map.

**Fix.** Endpoints that name one file and one boresight share a map, as they share a trace.

**Test.** `Obstructions.EndpointsThatNameOneMapShareIt`.
