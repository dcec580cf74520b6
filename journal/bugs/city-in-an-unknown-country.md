# A city with an unknown country got a misleading hint

**Found by.** A model, in a check of the scenario's places.

**How it showed.** `"Portland, United States"` was refused with "did you mean Portland?". Dropping the country picks the largest city of that name, which may be in another.

**Cause.** The hint was chosen from bare names.

**Fix.** If the name before the comma is a city's, the refusal lists it with each of its countries, as skein spells them.

**Test.** `Presets.ACityInAnUnknownCountryIsRefusedWithItsCountries`.

**Cost.** None.
