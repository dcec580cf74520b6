# Gateways past a satellite's 250 lost all their traffic under `valid`

**Found by** a model, in a check of runs at their limits.

**How it showed.** With over 250 gateways in one place, the last had no link, and nothing said why.

**Cause.** A port is a byte, so a satellite takes 250 gateways. Only a source README gave that limit.

**Fix.** A gateway that has no link and sees a full satellite is refused by `check` and `run` in the first slot. In a later slot it makes the run `degraded`, since a failure can crowd gateways together, and must not end a run. A limit on how many may see one satellite would have refused high shells that have room for all. Formats before 12 run as they did.

**Test.** `test_a_gateway_that_no_satellite_has_room_for_is_refused` and `test_a_gateway_that_is_crowded_out_later_degrades_the_run`.

**Cost.** One look at each satellite's number of links a slot.
