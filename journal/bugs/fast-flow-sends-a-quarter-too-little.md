# A flow near a packet a nanosecond offered a quarter too little

**Found by** a model, in a check of runs at their limits.

**How it showed.** One flow of 400 Gbit/s in packets of 64 B offered 81% of its rate, and one of 100 Gbit/s 98.3%, under `valid`.

**Cause.** Gaps are rounded to whole nanoseconds, and 0 is raised to 1, since a flow and a time name a packet. That lengthens a mean gap of m ns by about 0.46 / m ns.

**Fix.** A flow of over 10 M packets a second is drawn at the higher rate whose rounded gaps have the right mean (`Sources::drawn_peak`). Below that the error is under 0.005%. Rounding every gap up from a shorter mean would be exact for all, but would change every digest. A lower limit would refuse flows that can be got right.

**Test.** `test_one_flow_offers_its_rate_up_to_a_packet_a_nanosecond`.

**Cost.** A comparison for each flow that is drawn. Such fast flows have other births in format 12. Earlier formats keep theirs.
