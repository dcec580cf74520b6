# Under a lead, a link forgets its stragglers

**Found by** a model that compared a lead with the exact model in random worlds.

**How it shows.** A link's added delay of 30 ms ended just as a pair's route moved onto it. The pair was then 4.7 ms too quick for the rest of the run, which was `valid`. On a ring, a packet on a cold link came 20 ms too soon.

**Cause.** A link never reorders, so when its delay falls, packets wait for those before them and arrive in a bunch. The front knew only of the packets that it had been given.

**Fix.** After an epoch with added delays, the background tells the front the last arrival of each link that was cold, if that is over 0.25 ms later than its queue and delay explain. That world now has the exact model's figures.

**Test.** `test_no_packet_overtakes_the_background_on_a_cold_link_whose_delay_falls`.
